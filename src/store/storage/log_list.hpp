// The names of the log's segments, in a file whose own name never changes. A backup that is copied
// over a store brings its list, and leaves the segments that were made after it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "store/storage/disk.hpp"

namespace tarn::storage {

inline constexpr const char* kLogListName = "log-list";

// `file` is the one that shows it.
Status mixed_folder(const std::string& folder, const std::string& file);

// Both block. There is no list if it is missing or damaged.
std::optional<std::set<std::string>> read_log_list(Disk& disk);
// On a full disk it leaves no list.
Status write_log_list(Disk& disk, const std::set<std::string>& names);

}  // namespace tarn::storage
