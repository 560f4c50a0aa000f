// A program that exits, and a worker that recovers, wait for a lock with a deadline. Under the
// thread sanitizer, these fail unless it sees such a lock. See cmake/timed_locks.cpp.
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <shared_mutex>
#include <thread>

namespace tarn::loops {
namespace {

template <template <typename> class Holder, typename Mutex>
void expect_to_follow_the_holder() {
  Mutex mutex;
  int guarded = 0;
  std::atomic<bool> is_held = false;
  const std::jthread holder([&] {
    const Holder<Mutex> held(mutex);
    is_held.store(true, std::memory_order_relaxed);  // Only the lock orders the two threads.
    guarded = 1;
  });
  while (!is_held.load(std::memory_order_relaxed)) std::this_thread::yield();
  const std::unique_lock lock(mutex, std::chrono::minutes(10));
  ASSERT_TRUE(lock.owns_lock());
  EXPECT_EQ(++guarded, 2);
}

TEST(TimedLocks, FollowAReader) {
  expect_to_follow_the_holder<std::shared_lock, std::shared_timed_mutex>();
}

TEST(TimedLocks, FollowAnOwner) {
  expect_to_follow_the_holder<std::unique_lock, std::recursive_timed_mutex>();
}

}  // namespace
}  // namespace tarn::loops
