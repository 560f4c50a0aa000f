// Answers a worker's calls to open files for reading, which seccomp passes to its node.
#pragma once

#include "node/lent_files.hpp"

namespace tarn::node {

// The descriptor under which tarn-confine inherits its socket to the lender.
inline constexpr int kLenderSocket = 6;
inline constexpr int kFileLenderSocket = 7;  // To that of its file processes.

// Lends one worker its LentFiles, on threads of its own, so that a file system that
// hangs holds up nothing else. Gives the socket for refer_opens(). The threads end with the worker,
// or when the socket is closed unused.
Result<os::Descriptor> start_lender(Loan loan);

}  // namespace tarn::node
