#include "caller/library/own_locks.hpp"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/os/cpu_time.hpp"
#include "base/os/signals.hpp"
#include "process_state/ambient/threads.hpp"

namespace tarn::library {
namespace {

constexpr std::chrono::seconds kLongSleep{2};
// A thread that is awake may have nothing to do with the sleeper.
constexpr int kMostLongSleeps = 15;

bool sleeps_without_limit(const std::filesystem::path& task) {
  std::ifstream file(task / "syscall");
  long call = 0;
  std::string address, operation, value, time_limit;
  file >> call >> address >> operation >> value >> time_limit;
  return call == SYS_futex && time_limit == "0x0";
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

}  // namespace

LockHolder::LockHolder(const loops::Chain& chain) : chain_(chain), thread_(::gettid()) {
  ::pthread_getcpuclockid(::pthread_self(), &clock_);
}

double LockHolder::cpu_ns() const { return os::cpu_ns(clock_); }

bool LockHolder::has_slept_since(double ns) const {
  return sleeps_without_limit(fmt::format("/proc/self/task/{}", thread_)) && !chain_.is_in_use() &&
         cpu_ns() == ns;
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
    for (int sleeps = 0; !has_ended();) {
      const ExclusiveMark& mark = *entry.second;
      const double before = mark.holder_.cpu_ns();
      if (marks.one_has_ended.wait_for(lock, kLongSleep, has_ended)) break;
      const bool may_be_woken = is_another_thread_awake(program);
      sleeps = mark.holder_.has_slept_since(before) ? sleeps + 1 : 0;
      if (sleeps < (may_be_woken ? kMostLongSleeps : 1)) continue;
      arrays.insert(mark.arrays_.begin(), mark.arrays_.end());
      break;
    }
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
  while (!has_unlocked_) {
    const double before = holder_.cpu_ns();
    if (stopped_.wait_for(lock, kLongSleep, [this] { return is_stopped_; })) return;
    has_unlocked_ = holder_.has_slept_since(before) && program.connection->is_awaited() &&
                    chain.unlock_if_unused();
  }
}

}  // namespace tarn::library
