#include "caller/loops/driver.hpp"

#include <gtest/gtest.h>

#include <future>
#include <vector>

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

class DriverTest : public testing::Test {
 protected:
  std::thread::id runner() {
    return *driver.await<std::thread::id>(
        [](const auto& done) { done(std::this_thread::get_id()); });
  }

  net::EventLoop loop;
  Driver driver{loop};
};

TEST_F(DriverTest, AThreadWhoseOperationsComeBackToBackRunsThemItself) {
  while (runner() != std::this_thread::get_id()) {
  }
}

TEST_F(DriverTest, TheLoopGoesOnAfterItsLastCallerHasLeft) {
  for (int turn = 0; turn < 20; ++turn) {
    while (runner() != std::this_thread::get_id()) {
    }
    std::promise<void> fired;
    ASSERT_TRUE(driver
                    .await([&](const Done<>& done) {
                      loop.after(turn * 200us, [&] { fired.set_value(); });
                      done(Nothing{});
                    })
                    .ok());
    fired.get_future().wait();
  }
}

TEST_F(DriverTest, ManyThreadsEachGetTheirOwnResultAndTasksNeverOverlap) {
  constexpr int kThreads = 6;
  constexpr int kTurns = 2000;
  int count = 0;
  const auto work = [&](int thread) {
    for (int turn = 0; turn < kTurns; ++turn) {
      const Result<int> result = driver.await<int>([&](const Done<int>& done) {
        ++count;
        const auto answer = [=] { done(thread + turn); };
        turn % 100 == thread ? loop.after(2ms, answer) : loop.post(answer);
      });
      ASSERT_EQ(*result, thread + turn);
      if (turn % 500 == thread) std::this_thread::sleep_for(2ms);
    }
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreads);
    for (int thread = 0; thread < kThreads; ++thread) threads.emplace_back(work, thread);
  }
  EXPECT_EQ(count, kThreads * kTurns);
}

TEST_F(DriverTest, ThreadsWhoseOperationsEndTogetherAreAllWoken) {
  constexpr std::size_t kThreads = 60;
  std::vector<Done<std::size_t>> waiting;
  const auto work = [&] {
    for (std::size_t turn = 0; turn < 20; ++turn) {
      const Result<std::size_t> result = driver.await<std::size_t>([&](Done<std::size_t> done) {
        waiting.push_back(std::move(done));
        if (waiting.size() < kThreads) return;
        for (const Done<std::size_t>& each : std::exchange(waiting, {})) each(turn);
      });
      ASSERT_EQ(*result, turn);
    }
  };
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread(work);
}

TEST_F(DriverTest, AWaitOnTheLoopIsRefusedAndDoesNotHang) {
  const Result<Code> inner = driver.await<Code>([&](const Done<Code>& done) {
    done(driver.await([](const Done<>& never) { never(Nothing{}); }).code());
  });
  EXPECT_EQ(*inner, Code::kBusy);
}

}  // namespace
}  // namespace tarn::loops
