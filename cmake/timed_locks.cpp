// g++ 12's ThreadSanitizer doesn't see a lock that is taken with a deadline on a chosen clock, as
// try_lock_for takes it, and so reports races in what the lock guards. These stand in for such
// calls in every library of a program, and use the older calls that it sees.
#include <pthread.h>

#include <cstdint>
#include <ctime>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::int64_t nanoseconds(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

std::int64_t now(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return nanoseconds(time);
}

timespec on_wall_clock(clockid_t clock, const timespec& deadline) {
  const std::int64_t time = nanoseconds(deadline) - now(clock) + now(CLOCK_REALTIME);
  return {time / kSecond, time % kSecond};
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
#pragma GCC visibility push(default)
extern "C" {

int pthread_mutex_clocklock(pthread_mutex_t* lock, clockid_t clock, const timespec* end) noexcept {
  const timespec deadline = on_wall_clock(clock, *end);
  return pthread_mutex_timedlock(lock, &deadline);
}

int pthread_rwlock_clockrdlock(pthread_rwlock_t* lock, clockid_t clock,
                               const timespec* end) noexcept {
  const timespec deadline = on_wall_clock(clock, *end);
  return pthread_rwlock_timedrdlock(lock, &deadline);
}

int pthread_rwlock_clockwrlock(pthread_rwlock_t* lock, clockid_t clock,
                               const timespec* end) noexcept {
  const timespec deadline = on_wall_clock(clock, *end);
  return pthread_rwlock_timedwrlock(lock, &deadline);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
