// The limits that control groups put on this process, as under Slurm, systemd or a container.
#pragma once

#include <cstdint>
#include <optional>

#include "base/os/file.hpp"

namespace tarn::os {

struct ProcessorQuota {
  double cores = 0;
  Path group;  // The one that sets it. All of its processes share it.
};

// Each is the least that this process's groups and their parents allow, if any sets one. `root` is
// the folder that has proc/ and sys/.
std::optional<ProcessorQuota> processor_quota(const Path& root = "/");
std::optional<std::uint64_t> memory_limit(const Path& root = "/");

}  // namespace tarn::os
