#include "caller/library/local_undo.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <ctime>
#include <fstream>
#include <sstream>

#include "process_state/ambient/thread_locals.hpp"
#include "process_state/globals/heap.hpp"

namespace tarn::library {
namespace {

constinit std::mutex undo_turns;

struct Threads {
  std::mutex mutex;
  std::map<pid_t, clockid_t> clocks;  // Some may have ended.
  std::uint64_t started = 0;
  int unlisted = 0;  // Those that have yet to run, or were started before main.
};
Threads& threads() {
  static auto& all = *new Threads;  // They may outlive statics.
  return all;
}

void list_this_thread() {
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  std::erase_if(threads().clocks, [](const auto& thread) {
    timespec time{};
    return clock_gettime(thread.second, &time) != 0;
  });
  threads().clocks[gettid()] = clock;
}

struct Start {
  ambient::ThreadMain main;
  void* argument;
};

void* run_listed(void* given) {
  const Start start = *std::unique_ptr<Start>(static_cast<Start*>(given));
  {
    const std::lock_guard lock(threads().mutex);
    list_this_thread();
    --threads().unlisted;
  }
  globals::heap::track_like_main();  // Or a container that it fills would be half restored.
  return start.main(start.argument);
}

enum class Doing : std::uint8_t { kEnded, kAsleep, kAwake };

// See proc_pid_stat(5). A thread is still listed for a moment after it has been joined.
Doing what_is_it_doing(pid_t thread) {
  constexpr unsigned kIsExiting = 4;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  char state = 0;
  long skipped = 0;
  unsigned flags = 0;
  fields >> state >> skipped >> skipped >> skipped >> skipped >> skipped >> flags;
  return (flags & kIsExiting) != 0 ? Doing::kEnded : state == 'S' ? Doing::kAsleep : Doing::kAwake;
}

}  // namespace

void LocalUndo::prepare() {
  globals::Undo::watch_exit_calls();
  const std::lock_guard lock(threads().mutex);
  list_this_thread();
}

int LocalUndo::start_thread(ambient::ThreadMain main, void* argument,
                            absl::FunctionRef<int(ambient::ThreadMain, void*)> create) {
  std::unique_lock lock(threads().mutex);
  ++threads().started;
  ++threads().unlisted;
  lock.unlock();
  if (globals::heap::phase() != globals::heap::Phase::kInMain) return create(main, argument);
  auto* const start = new Start{main, argument};
  const int error = create(run_listed, start);
  if (error == 0) return 0;
  delete start;
  lock.lock();
  --threads().unlisted;
  return error;
}

std::optional<LocalUndo::Rest> LocalUndo::rest_of_others() {
  const std::lock_guard lock(threads().mutex);
  if (threads().unlisted > 0) return std::nullopt;
  Rest rest{threads().started};
  for (const auto& [thread, clock] : threads().clocks) {
    if (thread == gettid()) continue;
    const Doing doing = what_is_it_doing(thread);
    timespec time{};
    if (doing == Doing::kEnded || clock_gettime(clock, &time) != 0) continue;
    if (doing == Doing::kAwake) return std::nullopt;
    rest.cpu_times[thread] = {time.tv_sec, time.tv_nsec};
  }
  return rest;
}

LocalUndo::LocalUndo() : turn_(undo_turns, std::try_to_lock) {
  if (!turn_ || globals::heap::phase() != globals::heap::Phase::kInMain) return;
  const int error_number = errno;
  rest_ = rest_of_others();
  if (rest_) undo_.emplace(ambient::thread_local_places());
  errno = error_number;
}

bool LocalUndo::take_back() {
  return undo_ && undo_->take_back([this] { return rest_of_others() == rest_; });
}

}  // namespace tarn::library
