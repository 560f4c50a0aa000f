// Whole files and private folders, on a file system that may be another machine's.
#pragma once

#include <vector>

#include "base/os/file.hpp"

namespace tarn::backup {

// The file must be new. Only its owner can read it. Its contents are durable on return.
Status write_new_file(const os::Path& path, const Payload& contents);
// kLimit unless it is a plain file of at most a gibibyte.
Result<Buffer> read_whole_file(const os::Path& path);

// Unlike os::make_folder() it makes no parent, so it can't bring back one that was deleted.
Status make_subfolder(const os::Path& path);
Status sync_folder(const os::Path& path);
// One that is missing has none.
Result<std::vector<std::filesystem::directory_entry>> entries_of(const os::Path& folder);

}  // namespace tarn::backup
