// When a worker polls, and that it stops.
#include "worker/idle_poll.hpp"

#include <gtest/gtest.h>

#include "base/os/cpu_time.hpp"
#include "base/os/process.hpp"

namespace tarn::worker {
namespace {

using namespace std::chrono_literals;

double polled_ns(const IdlePoll& poll) { return os::process_cpu_ns() - poll.working_cpu_ns(); }

TEST(IdlePoll, PollsOnceAskedAndThenStops) {
  os::keep_to_cores(std::span<const int>(os::allowed_cores()).last(1));
  IdlePoll poll(1);
  while (polled_ns(poll) < 5e6) {
    poll.begin();
    std::this_thread::sleep_for(10ms);
  }
  double before = 0;
  do {
    before = polled_ns(poll);
    std::this_thread::sleep_for(200ms);
  } while (polled_ns(poll) - before > 1e6);
  EXPECT_LT(polled_ns(poll), 1e9);
}

TEST(IdlePoll, LeavesCoresAloneThatAreNotAllItsOwn) {
  IdlePoll poll(os::allowed_cores().size() - 1);
  for (int k = 0; k < 20; ++k) {
    poll.begin();
    std::this_thread::sleep_for(10ms);
  }
  const double before = os::process_cpu_ns();
  EXPECT_GE(poll.working_cpu_ns(), before);
}

}  // namespace
}  // namespace tarn::worker
