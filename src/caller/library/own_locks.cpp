#include "caller/library/own_locks.hpp"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/os/cpu_time.hpp"
#include "base/os/signals.hpp"
#include "process_state/ambient/threads.hpp"
#include "tarn/detail/context.hpp"

namespace tarn::library {
namespace {

constexpr std::chrono::seconds kLongSleep{2};
constexpr auto kLongestGap = 5 * kLongSleep;  // Between two looks.
// A thread that is awake may have nothing to do with the sleeper, and a poll looks like work.
constexpr std::chrono::seconds kLongestIdle{30};
constexpr std::chrono::minutes kLongestBusy{10};
constexpr int kIdlePerPoll = 100;  // In time.

// The futex on which it sleeps with no time limit, or null.
const void* awaited_futex(const std::filesystem::path& task) {
  std::ifstream file(task / "syscall");
  long call = 0;
  void* address = nullptr;
  std::string operation, value, time_limit;
  file >> call >> address >> operation >> value >> time_limit;
  return call == SYS_futex && time_limit == "0x0" ? address : nullptr;
}

bool sleeps_without_limit(const std::filesystem::path& task) {
  return awaited_futex(task) != nullptr;
}

// Tarn's own threads block even the signals that do nothing.
bool is_programs_own(const std::filesystem::path& task) {
  std::ifstream file(task / "status");
  for (std::string word; file >> word && word != "SigBlk:";) {
  }
  std::uint64_t blocked = 0;
  return file >> std::hex >> blocked && (blocked & (std::uint64_t{1} << (SIGURG - 1))) == 0;
}

bool is_another_thread_awake(loops::Program& program) {
  const std::string self = std::to_string(::gettid());
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error)) {
    if (task->path().filename() != self && is_programs_own(*task) && !sleeps_without_limit(*task))
      return true;
  }
  return program.connection->is_awaited();
}

// False if the holder seems to wait for the calling thread. `await_end` waits for a while, and once
// it has returned true, the holder may be gone. If it `may_await_input`, one long call of the
// system counts as work.
bool outwait(const LockHolder& holder, loops::Program& program, absl::FunctionRef<bool()> await_end,
             bool may_await_input = false) {
  for (LockHolder::Look seen = holder.look(); !await_end();) {
    const bool may_be_woken = is_another_thread_awake(program);
    seen = holder.look_again(seen);
    if (may_await_input && seen.awaits_system) seen.worked_at = seen.at;
    if (seen.is_stuck() || (seen.sleeps && !may_be_woken)) return false;
  }
  return true;
}

struct ExclusiveMarks {
  std::mutex mutex;
  std::condition_variable one_has_ended;
  std::map<std::uint64_t, const ExclusiveMark*> live;
  std::uint64_t made = 0;
};

// It is never destroyed, because other threads may use it until the process ends.
ExclusiveMarks& exclusive_marks() {
  static auto* const kMarks = new ExclusiveMarks;
  return *kMarks;
}

struct StaticsTurns {
  std::mutex mutex;
  std::condition_variable changed;
  const StaticsTurn* holder = nullptr;
  std::uint64_t changes = 0;  // Of that, or of whether its body is running.

  void note_change() {
    ++changes;
    changed.notify_all();
  }
};

StaticsTurns& statics_turns() {
  static auto* const kTurns = new StaticsTurns;
  return *kTurns;
}

// Its own thread writes it without a lock. All that matters is whether it changes.
[[gnu::no_sanitize("thread")]] Index peek_at(const volatile Index& coordinate) {
  return coordinate;
}

}  // namespace

OtherThreads look_at_other_threads() {
  OtherThreads seen = OtherThreads::kNone;
  if (!ambient::has_callers_threads()) return seen;
  const std::string self = std::to_string(::gettid());
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error)) {
    if (task->path().filename() == self || !is_programs_own(*task)) continue;
    long call = -1;
    if (!(std::ifstream(task->path() / "syscall") >> call) || call < 0)
      return OtherThreads::kSomeRunning;
    seen = OtherThreads::kAllAsleep;
  }
  return error ? OtherThreads::kSomeRunning : seen;
}

LockHolder::LockHolder(const loops::Chain& chain)
    : chain_(chain), thread_(::gettid()), iteration_(detail::context.index) {
  ::pthread_getcpuclockid(::pthread_self(), &clock_);
}

bool LockHolder::Look::is_stuck() const {
  return at - worked_at >= kLongestIdle || at - moved_at >= kLongestBusy;
}

LockHolder::Look LockHolder::look() const {
  Look seen{std::chrono::steady_clock::now(), os::cpu_ns(clock_)};
  seen.progress.first = chain_.uses_ended();
  std::ranges::transform(iteration_, seen.progress.second.begin(), peek_at);
  return seen;
}

LockHolder::Look LockHolder::look_again(const Look& before) const {
  const std::filesystem::path task = fmt::format("/proc/self/task/{}", thread_);
  const bool is_asleep = sleeps_without_limit(task);
  long call = SYS_futex;
  std::ifstream(task / "syscall") >> call;
  Look seen = look();
  if (seen.progress != before.progress || chain_.is_in_use()) return seen;
  if (seen.at - before.at > kLongestGap) return seen;  // The whole program has been paused.
  seen.sleeps = is_asleep && seen.cpu_ns == before.cpu_ns;
  seen.awaits_system = call != SYS_futex && seen.cpu_ns == before.cpu_ns;
  seen.moved_at = before.moved_at;
  const Duration used(static_cast<Duration::rep>(seen.cpu_ns - before.cpu_ns));
  if (used * kIdlePerPoll < seen.at - before.at) seen.worked_at = before.worked_at;
  return seen;
}

bool LockHolder::awaits_callers_mutex() const {
  const void* const futex = awaited_futex(fmt::format("/proc/self/task/{}", thread_));
  if (futex == nullptr) return false;
  // It need not be a mutex, and may be gone by now, so it is not read directly.
  pthread_mutex_t mutex{};
  std::ifstream("/proc/self/mem")
      .seekg(reinterpret_cast<std::streamoff>(futex))
      .read(reinterpret_cast<char*>(&mutex), sizeof mutex);
  return mutex.__data.__owner == ::gettid();
}

StaticsTurn::~StaticsTurn() {
  if (!is_held()) return;
  StaticsTurns& turns = statics_turns();
  const std::lock_guard lock(turns.mutex);
  turns.holder = nullptr;
  turns.note_change();
}

bool StaticsTurn::is_held() const {
  if (!was_taken_) return false;
  const std::lock_guard lock(statics_turns().mutex);
  return statics_turns().holder == this;
}

void StaticsTurn::take(loops::Program& program) {
  StaticsTurns& turns = statics_turns();
  std::unique_lock lock(turns.mutex);
  while (turns.holder != nullptr) {
    const auto has_changed = [&, before = turns.changes] { return turns.changes != before; };
    if (!turns.holder->body_) {
      turns.changed.wait(lock, has_changed);
    } else if (!outwait(*turns.holder->body_, program,
                        [&] { return turns.changed.wait_for(lock, kLongSleep, has_changed); })) {
      break;
    }
  }
  turns.holder = this;
  was_taken_ = true;
  turns.note_change();
}

void StaticsTurn::run_body(const loops::Chain& chain, BodysArrays arrays,
                           absl::FunctionRef<void()> body) {
  const auto change = [](auto make) {
    const std::lock_guard lock(statics_turns().mutex);
    make();
    statics_turns().note_change();
  };
  change([&] {
    body_.emplace(chain);
    arrays_ = std::move(arrays);
    stuck_beside_.clear();
  });
  const absl::Cleanup at_end = [&] { change([&] { body_.reset(); }); };
  body();
}

Status StaticsTurn::admit_access(loops::Program& program, const loops::KnownArray& array,
                                 bool writes) {
  if (!ambient::LoopInCaller::is_running()) [[likely]]
    return {};
  StaticsTurns& turns = statics_turns();
  std::unique_lock lock(turns.mutex);
  const StaticsTurn* const turn = turns.holder;
  if (turn == nullptr || !turn->body_) return {};
  if (!writes && !turn->arrays_.unsaved.contains(array.spec.id) &&
      (slots_written_by_iteration >> array.spec.slot % 64 & 1) == 0)
    return {};
  const bool is_captured = std::ranges::count(turn->arrays_.captured, array.spec.slot) > 0;
  if (!turn->stuck_beside_.contains(::gettid())) {
    const auto has_changed = [&, before = turns.changes] { return turns.changes != before; };
    const auto await_end = [&] { return turns.changed.wait_for(lock, kLongSleep, has_changed); };
    if (outwait(*turn->body_, program, await_end, !is_captured)) return {};
    turn->stuck_beside_[::gettid()] = turn->body_->awaits_callers_mutex();
  }
  // A body that only wants a mutex has not asked for this access.
  if (turn->stuck_beside_[::gettid()] && !is_captured) return {};
  return fault(Code::kInvalid,
               "the body of a serial loop seems to be waiting for this thread, whose access would "
               "be no part of that loop. Only the body's own thread can use arrays for it. If the "
               "access has nothing to do with the loop, make it in a tarn::step");
}

ExclusiveMark::ExclusiveMark(const loops::Chain& chain, std::set<ArrayId> arrays)
    : holder_(chain), arrays_(std::move(arrays)) {
  ExclusiveMarks& marks = exclusive_marks();
  const std::lock_guard lock(marks.mutex);
  number_ = marks.made++;
  marks.live[number_] = this;
}

ExclusiveMark::~ExclusiveMark() {
  ExclusiveMarks& marks = exclusive_marks();
  const std::lock_guard lock(marks.mutex);
  marks.live.erase(number_);
  marks.one_has_ended.notify_all();
}

std::set<ArrayId> ExclusiveMark::arrays_of_sleepers(loops::Program& program) {
  ExclusiveMarks& marks = exclusive_marks();
  std::set<ArrayId> arrays;
  std::unique_lock lock(marks.mutex);
  for (const auto present = marks.live; const auto& entry : present) {
    const auto has_ended = [&] { return !marks.live.contains(entry.first); };
    const auto await_end = [&] {
      return marks.one_has_ended.wait_for(lock, kLongSleep, has_ended);
    };
    if (!has_ended() && !outwait(entry.second->holder_, program, await_end))
      arrays.insert(entry.second->arrays_.begin(), entry.second->arrays_.end());
  }
  return arrays;
}

SerialWatch::SerialWatch(loops::Program& program, loops::Chain& chain) : holder_(chain) {
  if (!ambient::has_callers_threads()) return;
  const os::SignalsBlocked blocked;
  thread_ = std::thread(&SerialWatch::watch, this, std::ref(program), std::ref(chain));
}

bool SerialWatch::stop() {
  if (thread_.joinable()) {
    {
      const std::lock_guard lock(mutex_);
      is_stopped_ = true;
    }
    stopped_.notify_one();
    thread_.join();
  }
  return has_unlocked_;
}

void SerialWatch::watch(loops::Program& program, loops::Chain& chain) {
  std::unique_lock lock(mutex_);
  for (LockHolder::Look seen = holder_.look(); !has_unlocked_;) {
    if (stopped_.wait_for(lock, kLongSleep, [this] { return is_stopped_; })) return;
    seen = holder_.look_again(seen);
    has_unlocked_ = (seen.sleeps || seen.is_stuck()) && program.connection->is_awaited() &&
                    chain.unlock_if_unused();
  }
}

}  // namespace tarn::library
