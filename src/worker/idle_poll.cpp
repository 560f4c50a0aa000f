#include "worker/idle_poll.hpp"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/os/cpu_time.hpp"
#include "base/os/process.hpp"

namespace tarn::worker {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollTime = 60ms;
// The idle class gives way only within a session or control group. So polling pauses if other
// programs have had any of the cores, and for longer each time that they soon have again.
constexpr double kLeastShare = 0.88;
constexpr Duration kShareInterval = 20ms;
constexpr Duration kLongestPause = 2s;

Time now() { return std::chrono::steady_clock::now(); }

// Of this worker and its node.
double own_cpu_ns() {
  clockid_t node{};
  const bool is_known = ::clock_getcpuclockid(::getppid(), &node) == 0;
  return os::process_cpu_ns() + (is_known ? os::cpu_ns(node) : 0);
}

// Leaves the core to a thread that is ready, and its arithmetic to its other hardware thread.
void relax() {
#ifdef __x86_64__
  for (int k = 0; k < 32; ++k) __builtin_ia32_pause();
#endif
  ::sched_yield();
}

}  // namespace

IdlePoll::IdlePoll(unsigned threads) {
  const std::vector<int> cores = os::allowed_cores();
  if (cores.size() > threads) return;
  for (const int core : cores) {
    pollers_.emplace_back(
        [this, core, count = cores.size()](const auto& stop) { poll(stop, core, count); });
    ::pthread_getcpuclockid(pollers_.back().native_handle(), &clocks_.emplace_back());
  }
}

IdlePoll::~IdlePoll() {
  for (std::jthread& poller : pollers_) poller.request_stop();
  begin();
}

double IdlePoll::working_cpu_ns() const {
  double ns = os::process_cpu_ns();
  for (const clockid_t clock : clocks_) ns -= os::cpu_ns(clock);
  return ns;
}

void IdlePoll::poll(const std::stop_token& stop, int core, std::size_t cores) const {
  ::pthread_setname_np(::pthread_self(), "tarn-idle");
  os::keep_to_cores({&core, 1});
  const sched_param priority{};
  const bool may_poll = ::sched_setscheduler(0, SCHED_IDLE, &priority) == 0;
  Duration pause = kShareInterval;
  for (Duration::rep begun = last_begun_; !stop.stop_requested(); begun = last_begun_) {
    const Time from = now();
    if (!may_poll || from > Time(Duration(begun)) + kPollTime) {
      last_begun_.wait(begun);
      continue;
    }
    const double cpu_ns = own_cpu_ns();
    while (now() < from + kShareInterval) relax();
    const double offered_ns = static_cast<double>(cores * (now() - from).count());
    if (own_cpu_ns() - cpu_ns >= kLeastShare * offered_ns) {
      pause = std::max(pause - pause / 12, kShareInterval);
    } else {
      std::this_thread::sleep_for(std::exchange(pause, std::min(2 * pause, kLongestPause)));
    }
  }
}

}  // namespace tarn::worker
