#include "caller/library/steps.hpp"

#include <atomic>
#include <future>

#include "caller/library/runtime.hpp"
#include "tarn/step.hpp"

namespace tarn {

struct Saving::State {
  std::shared_future<Status> status;
  std::atomic<bool> told = false;

  bool is_done() const { return status.wait_for(Duration::zero()) == std::future_status::ready; }
};

namespace library {
namespace {

using blocks::NameUse;

constexpr std::string_view kStep = "a step";

// A step waits to begin while more than this many are being saved, which bounds their memory.
constexpr int kMostSaving = 2;
// A chain holds on to its snapshot, and lists all its commits in each later one.
constexpr std::size_t kLongestChain = 64;

// Throws unless the step was saved, or one of its name had been.
bool was_saved(const Status& status) {
  if (status.code == Code::kExists) return false;
  check(kStep, status);
  return true;
}

struct ThreadState {
  loops::OpenStep* step = nullptr;
  std::weak_ptr<loops::Chain> chain;  // Kept alive by its saves.
  std::shared_ptr<Saving::State> last_save;
  std::vector<std::weak_ptr<Saving::State>> saves;  // The chain's, oldest first.

  ~ThreadState() {
    // In a forked child, destroying the save would join a thread that is not there.
    if (is_forked_child()) static_cast<void>(new (std::nothrow) auto(std::move(last_save)));
    try {
      finish_saves();
    } catch (const Error& error) {
      fail_at_exit(error.what());
    }
  }

  void finish_saves() {
    const std::shared_ptr<Saving::State> save = std::exchange(last_save, nullptr);
    if (!save) return;
    const Status status = save->status.get();
    chain.reset();
    if (!save->told.exchange(true)) was_saved(status);
  }
};

thread_local ThreadState this_thread;

struct Ran {
  std::shared_ptr<loops::Chain> chain;  // Null if there is nothing to save.
  std::shared_ptr<loops::Step> step;
};

std::shared_ptr<loops::Chain> chain_for(loops::Program& program, const StepOptions& options) {
  std::shared_ptr<loops::Chain> chain = this_thread.chain.lock();
  auto& saves = this_thread.saves;
  if (chain && options.locked.empty() && saves.size() < kLongestChain &&
      !this_thread.last_save->is_done()) {
    if (const auto oldest =
            saves.size() > kMostSaving ? saves.end()[-1 - kMostSaving].lock() : nullptr)
      oldest->status.wait();
    return chain;
  }
  chain = nullptr;
  saves.clear();
  finish_saves();
  std::set<ArrayId> locked;
  for (const detail::Slot slot : options.locked) locked.insert(array_in(program, slot)->spec.id);
  return std::make_shared<loops::Chain>(program, loops::Reach{}, std::move(locked));
}

// A job that is run again would go on as if the new array held the step's results.
Status check_not_replaced(loops::Program& program, ArrayId written, const std::string& name) {
  if (name.empty()) return {};
  const Result<catalog::ArrayInfo> now = program.connection->ask<catalog::ArrayInfo>(
      [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
  if (now.code() == Code::kNotFound || (now.ok() && now->id == written)) return {};
  if (!now.ok()) return now.status();
  return fault(Code::kInvalid,
               "it was saved before, but the \"{0}\" that it wrote has since been renamed, and "
               "another array is now \"{0}\". So it can neither be skipped nor run again, and has "
               "written nothing. Give it a new name",
               name);
}

NameUse use_of(loops::Program& program, const std::string& name) {
  const std::string what = fmt::format("the step named \"{}\"", name);
  const auto [use, wrote] = checked(
      what, program.connection->ask<blocks::NameRecord>([&](store::Client& store, auto done) {
        store.use_of_name(name, std::move(done));
      }));
  if (use == NameUse::kPartlyLapsed)
    raise(what, fault(Code::kInvalid,
                      "it was saved before, and some of the arrays that it wrote have since been "
                      "removed, but not all. So it can neither be skipped nor run again, and has "
                      "written nothing. Remove the others too, or give it a new name"));
  if (use == NameUse::kApplied) {
    for (const auto& [array, then] : wrote) check(what, check_not_replaced(program, array, then));
  }
  return use;
}

Ran run_closure(loops::Program& program, const StepOptions& options, bool overlapped,
                const std::function<void()>& closure) {
  const NameUse use = options.name.empty() ? NameUse::kFree : use_of(program, options.name);
  if (use == NameUse::kApplied) return {};

  const std::shared_ptr<loops::Chain> chain = chain_for(program, options);
  Result<std::shared_ptr<loops::Step>> step = chain->begin(
      {.name = options.name, .overlapped = overlapped, .name_has_lapsed = use == NameUse::kLapsed});
  if (!step.ok() && this_thread.last_save) this_thread.last_save->told = true;
  loops::OpenStep open(*chain, *checked(kStep, step));
  this_thread.step = &open;
  try {
    closure();
    check(kStep, open.flush());
  } catch (...) {
    this_thread.step = nullptr;
    chain->abandon(**step);
    throw;
  }
  this_thread.step = nullptr;
  return {chain, *step};
}

void run_within(loops::OpenStep& outer, const std::function<void()>& closure) {
  loops::OpenStep::Mark mark = checked(kStep, outer.mark());
  try {
    closure();
  } catch (...) {
    outer.roll_back(std::move(mark));
    throw;
  }
}

}  // namespace

loops::OpenStep* open_step() { return this_thread.step; }

void finish_saves() {
  if (open_step() == nullptr) this_thread.finish_saves();
}

void in_step(std::string_view what, const loops::Reach& reach,
             absl::FunctionRef<Status(loops::OpenStep&)> work,
             const std::function<void()>& after_conflict) {
  if (open_step() != nullptr) return check(what, work(*open_step()));
  finish_saves();
  loops::Chain chain(program(what), reach);
  Status status;
  do {
    const std::shared_ptr<loops::Step> step = checked(what, chain.begin({.rerunnable = true}));
    loops::OpenStep open(chain, *step);
    status = work(open);
    if (status.ok()) {
      status = chain.save(*step);
    } else {
      chain.abandon(*step);
    }
    if (status.code == Code::kConflict && after_conflict) after_conflict();
  } while (status.code == Code::kConflict);
  check(what, status);
}

}  // namespace library

bool Saving::wait() const {
  if (!state_) return false;
  const Status status = state_->status.get();
  state_->told = true;
  return library::was_saved(status);
}

bool Saving::is_done() const { return !state_ || state_->is_done(); }

bool step(const StepOptions& options, const std::function<void()>& closure) {
  using library::this_thread;
  loops::Program& program = library::program("tarn::step");
  if (this_thread.step != nullptr) {
    if (!options.locked.empty() || !options.name.empty())
      throw Error(
          "a step inside a step can't be exclusive or named. Give the options to the outer one");
    library::run_within(*this_thread.step, closure);
    return true;
  }
  const library::Ran ran = library::run_closure(program, options, false, closure);
  if (ran.chain && this_thread.last_save)
    this_thread.last_save->told = true;  // This step shares its fate.
  this_thread.finish_saves();
  return ran.chain && library::was_saved(ran.chain->save(*ran.step));
}

Saving step_async(const StepOptions& options, const std::function<void()>& closure) {
  using library::this_thread;
  loops::Program& program = library::program("tarn::step_async");
  if (this_thread.step != nullptr) throw Error("tarn::step_async can't be used inside a step");
  library::Ran ran = library::run_closure(program, options, true, closure);
  if (!ran.chain) return {};
  this_thread.chain = options.locked.empty() ? ran.chain : nullptr;
  const auto save = std::make_shared<Saving::State>();
  save->status = std::async(std::launch::async, [ran = std::move(ran),
                                                 earlier = this_thread.last_save]() mutable {
    if (earlier) std::exchange(earlier, nullptr)->status.wait();
    const library::Ran saving = std::move(ran);  // Lets go of the chain before the future is ready.
    return saving.chain->save(*saving.step);
  });
  this_thread.last_save = save;
  this_thread.saves.push_back(save);
  return Saving(save);
}

}  // namespace tarn
