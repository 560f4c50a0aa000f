#include "caller/library/saves.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "base/os/signals.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/variable_watch.hpp"

namespace tarn {
namespace library {
namespace {

using Clock = std::chrono::steady_clock;

// A step waits to begin while more than this many are being saved, which bounds their memory.
constexpr int kMostSaving = 2;
// A signal's handler may have interrupted something that the saves need.
constexpr auto kLongestWaitInHandler = std::chrono::seconds(2);

struct Save {
  std::promise<Status> promise;
  const std::shared_future<Status> status = promise.get_future();
  std::atomic<bool> told = false;
  bool has_changed_variables = false;

  bool is_done() const { return status.wait_for(Duration::zero()) == std::future_status::ready; }
  // These two wait.
  bool has_failed() const { return !status.get().ok() && status.get().code != Code::kExists; }
  bool is_news() const { return has_failed() && !told; }
};

// Of one thread, oldest first. If one fails, so do the rest.
using Saves = std::vector<std::shared_ptr<Save>>;

thread_local std::uint64_t news_taken = 0;

// The first failure that is news. It speaks for the later ones too, which it has caused. Only the
// `asked` save's outcome stays unknown, as settling another's would not answer for the call that
// throws it.
Status take_news(const Saves& saves, const Save* asked = nullptr) {
  Status news;
  if (!saves.empty()) saves.back()->status.wait();
  for (const std::shared_ptr<Save>& save : saves) {
    if (!save->has_failed() || save->told.exchange(true)) continue;
    if (save->has_changed_variables) VariableWatch::note_change();
    if (!news.ok()) continue;
    news = save->status.get();
    ++news_taken;
    if (news.code == Code::kOutcomeUnknown && save.get() != asked) news.code = Code::kNoMajority;
    if (save != saves.back()) news.message += ". The steps that began on top of it wrote nothing";
  }
  return news;
}

std::atomic<bool> lost_a_save = false;
std::atomic<int> unsaved = 0;  // Steps that are being saved, or have failed.

constexpr std::string_view kInterrupted =
    "tarn: the program was interrupted while a step was being saved, and it may be lost\n";

// Not through stdio, whose lock an interrupted thread may hold.
void print_loss(std::string_view line) {
  [[maybe_unused]] const auto written = ::write(STDERR_FILENO, line.data(), line.size());
  lost_a_save = true;
}

// For saves whose failures can no longer be thrown.
void print_news(const Saves& saves) {
  const bool is_hurried = os::is_in_signal_handler();
  const Clock::time_point limit = Clock::now() + kLongestWaitInHandler;
  for (const std::shared_ptr<Save>& save : saves) {
    if (save->told) continue;
    if (is_hurried && save->status.wait_until(limit) != std::future_status::ready) {
      save->told = true;
      print_loss(kInterrupted);
    } else if (const Status news = take_news({save}); !news.ok()) {
      print_loss(fmt::format("tarn: {} failed: {}\n", kStep, news.message));
    }
  }
}

// All threads' saves that are going on, or are news. It is never destroyed. Signals are blocked
// under its mutex, as a handler may call exit().
class Unheard {
 public:
  static Unheard& all() {
    static auto& unheard = *new Unheard;
    return unheard;
  }

  // False once it is closed.
  bool add(const std::shared_ptr<Save>& save) {
    const os::SignalsBlocked blocked;
    const std::lock_guard lock(mutex_);
    std::erase_if(saves_, [](const auto& old) { return old->is_done() && !old->is_news(); });
    if (!is_closed_) saves_.push_back(save);
    return !is_closed_;
  }

  Saves close() {
    const os::SignalsBlocked blocked;
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    return saves_;
  }

 private:
  std::mutex mutex_;
  Saves saves_;
  bool is_closed_ = false;
};

// The destructors of globals, and of older thread_local objects, run after that of `own`.
thread_local bool has_thread_ended = false;

struct OwnSaves {
  Saves saves;

  ~OwnSaves() {
    has_thread_ended = true;
    if (!is_forked_child()) print_news(saves);
  }
};
thread_local OwnSaves own;

Saves own_saves() { return has_thread_ended ? Saves{} : own.saves; }

// False if the system has no thread to spare.
bool start_thread(const tarn::Task& task) {
  const os::SignalsBlocked blocked;  // The program's signals are for its own threads.
  try {
    std::thread(task).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace
}  // namespace library

struct Saving::State {
  library::Saves saves;  // Up to its own.
  bool was_skipped = false;
};

namespace library {

bool was_saved(const Status& status) {
  if (status.code == Code::kExists) return false;
  check(kStep, status);
  return true;
}

Saving start_save(std::function<Status()> save, bool has_changed_variables) {
  Saves saves = own_saves();
  const std::shared_ptr<Save> earlier = saves.empty() ? nullptr : saves.back();
  const std::shared_ptr<Save> next = saves.emplace_back(std::make_shared<Save>());
  next->has_changed_variables = has_changed_variables;
  const tarn::Task task = [earlier, next,
                           work = std::make_shared<decltype(save)>(std::move(save))] {
    if (earlier) earlier->status.wait();
    // What the work holds, such as locks, is let go before anybody hears of its end.
    Status status = std::exchange(*work, nullptr)();
    if (status.ok() || status.code == Code::kExists) --unsaved;
    next->promise.set_value(std::move(status));
  };
  ++unsaved;
  const bool will_be_heard = !has_thread_ended && Unheard::all().add(next);
  if (!has_thread_ended) own.saves = saves;
  if (!will_be_heard || !start_thread(task)) task();
  Saving saving(std::make_shared<Saving::State>(Saving::State{std::move(saves)}));
  if (!will_be_heard) saving.wait();
  return saving;
}

Saving skipped_save() {
  return Saving(std::make_shared<Saving::State>(Saving::State{own_saves(), true}));
}

bool may_overlap() {
  const Saves saves = own_saves();
  if (saves.empty() || saves.back()->is_done()) return false;
  if (saves.size() > kMostSaving) saves.end()[-1 - kMostSaving]->status.wait();
  return true;
}

void await_saves() {
  if (const Saves saves = own_saves(); !saves.empty()) saves.back()->status.wait();
}

std::optional<Saving> unfinished_saves() {
  return has_thread_ended || own.saves.empty() ? std::nullopt : std::optional(skipped_save());
}

void finish_saves() {
  if (teams_saves != nullptr) teams_saves->wait();
  if (has_thread_ended || own.saves.empty()) return;
  VariableWatch::over([] {
    const Status news = take_news(own.saves);
    own.saves.clear();
    check("an earlier step", news);
  });
}

std::uint64_t failures_told() { return news_taken; }

bool finish_all_saves() {
  print_news(Unheard::all().close());
  return !lost_a_save;
}

bool abandon_all_saves() {
  if (unsaved > 0) print_loss(kInterrupted);
  return !lost_a_save;
}

}  // namespace library

bool Saving::wait() const {
  if (!state_) return false;
  const library::Save* own = state_->was_skipped ? nullptr : state_->saves.back().get();
  return library::VariableWatch::over([&] {
    library::check(library::kStep, library::take_news(state_->saves, own));
    if (own == nullptr) return false;
    if (own->has_failed() && own->has_changed_variables) library::VariableWatch::note_change();
    return library::was_saved(own->status.get());
  });
}

bool Saving::is_done() const {
  return !state_ || state_->saves.empty() || state_->saves.back()->is_done();
}

}  // namespace tarn
