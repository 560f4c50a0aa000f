#include "support/usage.hpp"

#include <fmt/format.h>

#include <ctime>
#include <filesystem>
#include <string>

#include "support/scratch.hpp"

namespace tarn::testing {
namespace {

std::size_t status_field(pid_t process, const std::string& name) {
  const std::string status = read_text(fmt::format("/proc/{}/status", process));
  const std::size_t position = status.find(name);
  return position == std::string::npos ? 0 : std::stoull(status.substr(position + name.size()));
}

}  // namespace

std::size_t resident_bytes(pid_t process) { return status_field(process, "VmRSS:") << 10; }
std::size_t peak_resident_bytes(pid_t process) { return status_field(process, "VmHWM:") << 10; }
std::size_t thread_count(pid_t process) { return status_field(process, "Threads:"); }

std::size_t socket_count(pid_t process) {
  std::size_t count = 0;
  std::error_code error;
  std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", process), error);
  for (; !error && file != std::filesystem::directory_iterator(); file.increment(error)) {
    std::error_code closed_meanwhile;
    count += file->is_socket(closed_meanwhile) ? 1 : 0;
  }
  return count;
}

std::chrono::nanoseconds processor_time(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace tarn::testing
