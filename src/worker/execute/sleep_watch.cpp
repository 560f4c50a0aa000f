#include "worker/execute/sleep_watch.hpp"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "process_state/ambient/threads.hpp"
#include "process_state/globals/start.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(200);
constexpr int kLooksInSecond = 5;
constexpr int kIdleLooks = 10 * kLooksInSecond;
constexpr int kMostBusyLooks = kIdleLooks / 3;
constexpr int kLeastWakes = 3;  // One long sleep is no poll.

constinit Fibers::Crash asleep{
    .signal = SIGABRT,
    .cause =
        "the body waits for another thread, but its worker has only those that bodies start. A "
        "pool of threads that main has started stays with main, so call the work directly"};

[[gnu::no_sanitize_thread]] bool is_in_body(const volatile globals::heap::Tally& tally) {
  return tally.is_counting;
}

constexpr std::array kNaps{
#ifdef SYS_poll
    SYS_poll,
#endif
    SYS_ppoll, SYS_pselect6, SYS_nanosleep, SYS_clock_nanosleep};

enum class Doing : std::uint8_t { kRunning, kNapping, kSleepingForGood, kOther };

// Locks, conditions, futures and semaphores all wait on a futex. Its fourth argument limits the
// time.
Doing doing(const std::filesystem::path& task) {
  std::ifstream file(task / "syscall");
  if (file.peek() == 'r') return Doing::kRunning;
  long call = -1;
  std::array<std::uint64_t, 4> arguments{};
  file >> call >> std::hex;
  for (std::uint64_t& argument : arguments) file >> argument;
  if (!file) return Doing::kOther;
  if (call == SYS_futex) return arguments.back() == 0 ? Doing::kSleepingForGood : Doing::kNapping;
  return std::ranges::count(kNaps, call) > 0 ? Doing::kNapping : Doing::kOther;
}

std::filesystem::path task_of(pid_t thread) { return fmt::format("/proc/self/task/{}", thread); }

// A body may give its threads any name, so only the runtime's are left out.
bool do_others_sleep(pid_t thread) {
  std::error_code error;
  std::filesystem::directory_iterator task("/proc/self/task", error);
  for (; task != end(task); task.increment(error)) {
    std::string name;
    std::ifstream(task->path() / "comm") >> name;
    if ((name.starts_with("tarn-") && name != ambient::kThreadName) ||
        task->path() == task_of(thread) || task->path() == task_of(gettid()))
      continue;
    const Doing does = doing(task->path());
    if (does == Doing::kRunning || does == Doing::kOther) return false;
  }
  return !error;
}

void tell_registers(int /*signal*/, siginfo_t* info, void* context) {
  if (info->si_code != SI_QUEUE) return;
  const mcontext_t& state = static_cast<ucontext_t*>(context)->uc_mcontext;
#ifdef __x86_64__
  const std::uint64_t hash = XXH3_64bits(state.gregs, REG_RIP * sizeof state.gregs[0]) ^
                             XXH3_64bits(state.fpregs->_xmm, sizeof state.fpregs->_xmm);
#else
  const std::uint64_t hash = XXH3_64bits(&state, sizeof state);
#endif
  *static_cast<std::atomic<std::uint64_t>*>(info->si_value.sival_ptr) = hash;
}

}  // namespace

SleepWatch::SleepWatch(const Whereabouts& whereabouts) : whereabouts_(whereabouts), id_(gettid()) {
  struct sigaction action {};
  action.sa_sigaction = tell_registers;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(SIGURG, &action, nullptr);
}

void SleepWatch::watch(const std::weak_ptr<Launch>& launch) {
  if (!globals::start().has_threads) look(launch, Vigil());
}

void SleepWatch::look(const std::weak_ptr<Launch>& launch, Vigil vigil) {
  const std::shared_ptr<Launch> held = launch.lock();
  if (!held || held->is_over() || (vigil.cpu_ns >= 0 && held->is_idle())) return;
  const std::optional<Whereabouts::Place> place = whereabouts_.look(*held);
  if (!place || place != vigil.place || !is_in_body(tally_) || vigil.busy > kMostBusyLooks) {
    vigil = {.place = place, .cpu_ns = whereabouts_.cpu_ns()};
  } else if (waits_in_vain(vigil, held->message().job.ambient.has_threads)) {
    return Fibers::interrupt(whereabouts_.thread(), asleep);
  }
  held->host().loop.after(kBetweenLooks, [this, launch, vigil] { look(launch, vigil); });
}

bool SleepWatch::waits_in_vain(Vigil& vigil, bool has_threads) {
  const bool sleeps = doing(task_of(id_)) == Doing::kSleepingForGood && is_in_body(tally_);
  const std::int64_t cpu_ns = whereabouts_.cpu_ns();
  const bool may_have_run =
      std::exchange(vigil.cpu_ns, cpu_ns) != cpu_ns || ambient::has_bodys_threads();
  vigil.wakes += may_have_run ? 1 : 0;
  vigil.looks_asleep = sleeps && !may_have_run ? vigil.looks_asleep + 1 : 0;
  if (vigil.looks_asleep == kLooksInSecond) return true;
  if (!has_threads || ++vigil.looks < kLooksInSecond) return false;
  if (const std::optional<bool> idles = is_idle(vigil)) ++(*idles ? vigil.idle : vigil.busy);
  return vigil.idle >= kIdleLooks && vigil.wakes >= kLeastWakes;
}

// Empty while the thread has yet to answer.
std::optional<bool> SleepWatch::is_idle(Vigil& vigil) {
  if (ambient::has_bodys_threads() && !do_others_sleep(id_)) return false;
  const Doing does = doing(task_of(id_));
  if (does != Doing::kRunning) return does != Doing::kOther;
  const std::uint64_t registers = registers_.exchange(0);
  pthread_sigqueue(whereabouts_.thread(), SIGURG, {.sival_ptr = &registers_});
  if (registers == 0) return std::nullopt;
  return !vigil.registers.insert(registers).second;
}

}  // namespace tarn::worker
