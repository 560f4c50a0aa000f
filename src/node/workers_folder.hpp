// Deletes what workers leave behind.
#pragma once

#include "base/os/file.hpp"

namespace tarn::node {

// Whether a node would give that name to an entry of its workers' folder.
bool is_workers_entry(const os::Path& entry);

// Deletes a file, or a folder and all in it, whatever their modes and however deep. It follows no
// link.
Status remove_tree(const os::Path& path);

// Deletes the executables and temporary folders of an earlier run, and nothing else. What resists
// is logged. Gives the highest number in the names that stay, so that later ones can differ.
std::uint64_t clear_workers_folder(const os::Path& folder);

}  // namespace tarn::node
