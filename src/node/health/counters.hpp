// The kernel's running totals for this machine and its processes. One that can't be read is 0.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

namespace tarn::health {

// The bytes received and sent by each network device but loopback, always in the same order.
std::vector<std::uint64_t> network_bytes();

// What a process has read from disks and written to them.
double disk_bytes(pid_t process);

// How long each thread of this process has waited for a core, in nanoseconds.
using CoreWaits = std::map<pid_t, std::uint64_t>;
CoreWaits core_waits();
// The most that one thread has waited since `before`.
std::chrono::nanoseconds longest_wait_since(const CoreWaits& before);

// The number of the device that holds a folder.
std::uint64_t device_of(const std::filesystem::path& folder);

struct Cores {
  std::uint64_t pool =
      0;  // Names this running kernel, this set of its cores and any quota on them.
  std::uint32_t count = 0;
  double idle_seconds = 0;      // With what went to programs of low priority.
  std::optional<double> quota;  // In cores.
};
// Those on which the calling thread may run.
Cores own_cores();

}  // namespace tarn::health
