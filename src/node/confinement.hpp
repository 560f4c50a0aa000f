// Walls a worker off from the node's files and keys, from other processes and from the network.
// docs/operate/confinement.md says what a worker can still do.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::node {

// Paths are absolute, with no symbolic links. Each rule covers everything beneath its path.
struct FileRules {
  std::vector<os::Path> readable;
  // Excepted from every readable path above them.
  std::vector<os::Path> hidden;
  std::vector<os::Path> writable;
  // Files that are there already may be written. A path that has a link gives no right.
  std::vector<os::Path> fillable;
  // Files may move between the folders beneath a writable path, from Linux 5.19.
  bool allows_moves = false;
  os::Descriptor loader;   // If it is a plain file, it is readable too.
  os::Descriptor program;  // Likewise.
};

// The paths as FileRules wants them.
std::vector<os::Path> without_links(std::vector<os::Path> paths);

// Whether `path` is `folder` or lies beneath it.
bool is_above(const os::Path& folder, const os::Path& path);

// Ok if this kernel can confine workers. Otherwise the message says what it lacks.
Status check_confinement();

// For good, in the calling thread and those that it starts.
Status drop_privileges();

// These bind the calling process, which must have one thread, and every program that it becomes.
// They can't be undone.

// Drops all privileges, and allows only the system calls that computing needs. The others fail with
// EPERM. In an interpreter, which may also fork, they raise SIGSYS. So they do in a worker, once it
// has called trap_refused_calls().
enum class Confined : char { kWorker, kInterpreter, kFileProcess };
Status restrict_system_calls(Confined process);

// Writes a filter that a process which may fork can load, so that it no longer may.
Status write_filter_against_forks(int file);

// In place of that: it ends by SIGSYS if it sends itself one of kOutsidersSignals.
Status mark_own_signals();

// Call before restrict_system_calls(). Paths that don't exist are skipped.
Status restrict_files(const FileRules& rules);

// Call before both. From then on, the lender at the other end of the socket is asked first for each
// file that is opened only for reading. Gives false if this system doesn't let it lend any.
Result<bool> refer_opens(os::Descriptor lender);

}  // namespace tarn::node
