// The processor time that this process or thread has used.
#pragma once

#include <ctime>

namespace tarn::os {

inline double cpu_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

inline double process_cpu_ns() { return cpu_ns(CLOCK_PROCESS_CPUTIME_ID); }
inline double thread_cpu_ns() { return cpu_ns(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace tarn::os
