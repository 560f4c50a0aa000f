// Watches what a local cluster's nodes, with their workers, take of memory and of the disk.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <vector>

namespace tarn::testing {

struct Cost {
  double seconds = 0;
  double core_seconds = 0;
  // The most that any one node had at once, and its own part of that. Each counts what is resident
  // and not a file's, as program code is shared.
  double peak_bytes = 0;
  double node_peak_bytes = 0;
  // By all nodes, to and from the device. What the page cache answers doesn't count.
  double read_bytes = 0;
  double written_bytes = 0;
  double peak_disk_bytes = 0;  // Of all their blobs and spill files.
};

Cost measure(const std::vector<pid_t>& nodes, const std::function<void()>& work);

struct DiskRates {
  double read = 0;  // In bytes a second.
  double write = 0;
};

// Of direct I/O in pieces of 1 MiB, by several threads, on space that is allocated already.
DiskRates disk_rates(const std::filesystem::path& folder, std::size_t bytes);

}  // namespace tarn::testing
