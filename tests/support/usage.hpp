// What running processes take of the machine, as /proc reports it.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstddef>

namespace tarn::testing {

// Each is 0 for a process that has ended.
std::size_t resident_bytes(pid_t process);
std::size_t peak_resident_bytes(pid_t process);
std::size_t thread_count(pid_t process);
std::size_t socket_count(pid_t process);
std::chrono::nanoseconds processor_time(pid_t process);

}  // namespace tarn::testing
