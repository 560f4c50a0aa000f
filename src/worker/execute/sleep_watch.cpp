#include "worker/execute/sleep_watch.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "worker/ambient/threads.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/globals/start.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr auto kBetweenLooks = std::chrono::seconds(1);

constinit Fibers::Crash asleep{
    .signal = SIGABRT,
    .cause =
        "the body waits for another thread, but its worker has only those that bodies start. A "
        "pool of threads that main has started stays with main, so call the work directly"};

// The thread is asleep, so nothing writes this meanwhile.
[[gnu::no_sanitize_thread]] bool is_in_body(const volatile globals::heap::Tally& tally) {
  return tally.is_counting;
}

}  // namespace

SleepWatch::SleepWatch() : id_(gettid()) {}

void SleepWatch::watch(const std::weak_ptr<Launch>& launch, std::int64_t last_cpu_ns) const {
  const std::shared_ptr<Launch> held = launch.lock();
  if (!held || held->is_over() || (last_cpu_ns >= 0 && held->is_idle()) ||
      globals::start().has_threads)
    return;
  const auto has_not_run = [&] { return cpu_ns() == last_cpu_ns; };
  if (has_not_run() && !ambient::has_bodys_threads() && sleeps_in_body() && has_not_run())
    Fibers::interrupt(thread_, asleep);
  held->host().loop.after(kBetweenLooks, [this, launch, now = cpu_ns()] { watch(launch, now); });
}

// Locks, conditions, futures and semaphores all wait on a futex. Its fourth argument limits the
// time.
bool SleepWatch::sleeps_in_body() const {
  std::ifstream file(fmt::format("/proc/self/task/{}/syscall", id_));
  long call = -1;
  std::array<std::uint64_t, 4> arguments{};
  file >> call >> std::hex;
  for (std::uint64_t& argument : arguments) file >> argument;
  return file && call == SYS_futex && arguments.back() == 0 && is_in_body(tally_);
}

std::int64_t SleepWatch::cpu_ns() const {
  clockid_t clock{};
  timespec time{};
  pthread_getcpuclockid(thread_, &clock);
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace tarn::worker
