// How much of its own machine a program may use to run its steps' loops.
#pragma once

#include "net/config/cluster.hpp"

namespace tarn::config {

// If either is 0, all loops run on the workers.
struct ProgramLimits {
  std::uint32_t threads = 0;
  std::uint64_t memory_bytes = 0;
};

// They are the file's, if it has any. Otherwise they are modest on a machine that runs no node, as
// that may be one which many people share. They never pass this process's cores, or half its
// memory.
ProgramLimits program_limits(const Cluster& cluster);

}  // namespace tarn::config
