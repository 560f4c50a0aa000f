// The part of /proc that a user's worker may read. Other processes' command lines may hold secrets,
// and Landlock can't except processes that are yet to start.
#pragma once

#include <sys/types.h>

#include "base/os/file.hpp"

namespace tarn::node {

// As openat(2) for reading, by `thread`. It gives only files of /proc: the system's, the thread's
// own process's, and those with the sizes and states of its descendants.
os::Descriptor open_in_proc(pid_t thread, int folder, const std::string& path, int flags);

}  // namespace tarn::node
