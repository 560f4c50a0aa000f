// The kernel's running totals for this machine and its processes. One that can't be read is 0.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/scheduler.hpp"

namespace tarn::health {

// The bytes received and sent by each network device but loopback, always in the same order.
std::vector<std::uint64_t> network_bytes();

// What a process has read from disks and written to them.
double disk_bytes(pid_t process);

// What has kept this process from its cores.
struct CoreWaits {
  std::map<pid_t, Duration> queued;  // Each thread, behind other tasks.
  std::vector<Duration> stolen;      // From each of the cores that it may use, by their host.
};
CoreWaits core_waits();
// How long that may have held up one transfer, between the two.
Duration delay_between(const CoreWaits& before, const CoreWaits& after);

// The number of the device that holds a folder.
std::uint64_t device_of(const std::filesystem::path& folder);

struct Cores {
  std::uint64_t pool =
      0;  // Names this running kernel, this set of its cores and any quota on them.
  std::uint32_t count = 0;
  double idle_seconds = 0;      // With what went to programs of low priority.
  double stolen_seconds = 0;    // By their host.
  std::optional<double> quota;  // In cores.
};
// Those on which the calling thread may run.
Cores own_cores();

}  // namespace tarn::health
