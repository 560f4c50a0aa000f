// A worker can't start processes. So the stock worker has a *keeper*, which starts interpreters for
// it inside the same walls, and ends them and all their forks when it lets go of them or dies.
#pragma once

#include <sys/types.h>

#include <cstddef>

#include "base/status.hpp"

namespace tarn::node {

// In the worker. A packet on it is a command: settings of the environment, an empty word, the
// program's real path and its arguments, each ended by a zero. Each packet of the answer has the
// interpreter's pid_t and one descriptor, in this order. One with no descriptor has an errno.
inline constexpr int kKeeperSocket = 63;
inline constexpr std::size_t kMostCommandBytes = 100'000;
enum InterpreterEnd : std::size_t {
  kOutputPipe,
  kErrorPipe,
  kRequestSocket,  // The interpreter's descriptor 3.
  kSharedMemory,   // Its descriptor 4.
  kLeash,          // To close it ends the interpreter. Otherwise it gives the status of its end.
  kInterpreterEnds,
};
inline constexpr std::size_t kSharedBytes = std::size_t{16} << 30;  // Only what is used counts.

// Forks the keeper of the calling process, which has one thread, and has yet to restrict its system
// calls. If it `confines`, an interpreter's descriptor 5 holds a filter that forbids it to fork.
Status start_keeper(bool confines);

}  // namespace tarn::node
