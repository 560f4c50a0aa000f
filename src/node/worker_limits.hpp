// What a worker may take of its machine before it is killed. docs/operate/confinement.md has the
// figures.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/worker_launcher.hpp"

namespace tarn::node {

struct WorkerUse {
  std::uint64_t memory_bytes = 0;  // Private or shared, in memory or in swap, but not of files.
  std::uint64_t threads = 0;
  std::uint64_t file_bytes = 0;  // On the disk. Files that are open count, even with no name.
  std::uint64_t files = 0;
  std::uint64_t disk_bytes = 0;  // These three are of the file system that holds its folder.
  std::uint64_t free_bytes = 0;
  std::optional<std::uint64_t> free_files;  // Nothing if it has no such limit.
};

// The worker, and then its interpreters and their keepers.
std::vector<pid_t> family_of(pid_t worker);

// All zeros for what can't be read. It may wait for the disk.
WorkerUse measure_worker(pid_t worker, const os::Path& scratch);

// Why a worker must be killed, such as "was killed for ...", if it must. `harmless_bytes`
// starts at 0 and is kept from call to call: what it may hold of a disk that is nearly full.
std::optional<std::string> excess_of(const WorkerUse& use, std::uint64_t& harmless_bytes,
                                     const WorkerOptions& options, bool trusted);

}  // namespace tarn::node
