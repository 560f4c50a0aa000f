#include "net/event_loop.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>
#include <thread>
#include <vector>

namespace tarn::net {
namespace {

using std::chrono::milliseconds;

TEST(EventLoop, RunsPostedTasksAndThenTimersInOrder) {
  EventLoop loop;
  std::vector<int> order;
  loop.post([&] {
    order.push_back(1);
    loop.after(milliseconds(1), [&] {
      order.push_back(3);
      loop.stop();
    });
  });
  loop.post([&] { order.push_back(2); });
  loop.after(std::chrono::hours(1), [&] { order.push_back(4); });
  loop.run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST(EventLoop, CanBeStoppedBeforeItRunsAndRunAgain) {
  EventLoop loop;
  loop.stop();
  loop.run();
  std::thread::id ran_on;
  const std::jthread other([&] {
    loop.post([&] {
      ran_on = std::this_thread::get_id();
      loop.stop();
    });
  });
  loop.run();
  EXPECT_EQ(ran_on, std::this_thread::get_id());
}

TEST(EventLoop, OffloadedWorkRunsTogetherAndEndsOnTheLoop) {
  constexpr int kTasks = 10;
  std::latch all_running(kTasks);
  EventLoop loop;
  int finished = 0;
  const auto loop_thread = std::this_thread::get_id();
  for (int task = 0; task < kTasks; ++task) {
    loop.offload([&] { all_running.arrive_and_wait(); },
                 [&] {
                   EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                   if (++finished == kTasks) loop.stop();
                 });
  }
  loop.run();
  EXPECT_EQ(finished, kTasks);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They start threads too.
void offload_with_no_task_to_spare() {
  EventLoop loop(4);
  loop.start_threads(1);
  const rlimit none{};
  if (::getuid() == 0 && ::setuid(65534) != 0) std::_Exit(2);  // Root has no limit.
  ::setrlimit(RLIMIT_NPROC, &none);
  std::latch all_offloaded(1);
  int left = 4;
  for (int task = 0; task < 4; ++task) {
    loop.offload([&] { all_offloaded.wait(); },
                 [&] {
                   if (--left == 0) std::_Exit(0);
                 });
  }
  all_offloaded.count_down();
  loop.run();
}

TEST(EventLoop, MakesDoWhenItIsRefusedMoreThreads) {
  EXPECT_EXIT(offload_with_no_task_to_spare(), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace tarn::net
