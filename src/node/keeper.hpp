// A worker can't start processes. So the stock worker has a *keeper*, which starts interpreters for
// it inside the same walls, and ends them and all their forks when it lets go of them or dies.
// A second keeper starts its *file processes*, which can also reach the folders of its user.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <functional>

#include "base/status.hpp"

namespace tarn::node {

// In the worker. A packet on it is a command: settings of the environment, an empty word, the
// program's real path and its arguments, each ended by a zero. Each packet of the answer has the
// interpreter's pid_t and one descriptor, in this order. One with no descriptor has an errno.
inline constexpr int kKeeperSocket = 63;
// The same for the second keeper, which runs `tarn-files` with this argument whatever it is sent.
inline constexpr int kFileKeeperSocket = 62;
inline constexpr std::string_view kFileCommand = "--serve-worker";
inline constexpr std::size_t kMostCommandBytes = 100'000;
enum InterpreterEnd : std::size_t {
  kOutputPipe,
  kErrorPipe,
  kRequestSocket,
  kSharedMemory,
  kNoteSocket,  // See watcher/notes.hpp.
  kLeash,       // To close it ends the interpreter. Otherwise it gives the status of its end.
  kInterpreterEnds,
};
// An interpreter's own descriptors for two of those.
inline constexpr int kOwnRequests = 3;
inline constexpr int kOwnMemory = 4;
inline constexpr std::size_t kSharedBytes = std::size_t{16} << 30;  // Only what is used counts.

// Forks the keeper of the calling process, which has one thread, and has yet to restrict
// itself. If it `confines`, an interpreter's descriptor 5 holds a filter that forbids it to fork.
// Each has the watcher of this `prefix`. Before it starts the first, it calls `wall_in` with that
// one's program.
Status start_keeper(bool confines, const std::filesystem::path& prefix,
                    const std::function<Status(const char*)>& wall_in);

// The same, for the second keeper. It calls `wall_in` when it is first
// needed, and of the descriptors that it inherits keeps only `lender` until then.
Status start_file_keeper(bool confines, const std::filesystem::path& prefix, int lender,
                         const std::function<Status()>& wall_in);

}  // namespace tarn::node
