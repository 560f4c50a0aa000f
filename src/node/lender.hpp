// Answers a worker's calls to open files for reading, which seccomp passes to its node.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::node {

// The descriptor under which tarn-confine inherits its socket to the lender.
inline constexpr int kLenderSocket = 6;

// Lends one worker the LentFiles of these paths, on threads of its own, so that a file system that
// hangs holds up nothing else. Gives the socket for refer_opens(). The threads end with the worker,
// or when the socket is closed unused.
Result<os::Descriptor> start_lender(std::vector<os::Path> trees, std::vector<os::Path> hidden);

}  // namespace tarn::node
