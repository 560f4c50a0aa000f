// The names in a node's folder.
#pragma once

#include <optional>

#include "base/os/file.hpp"

namespace tarn::node {

inline constexpr const char* kStoreFolder = "store";
inline constexpr const char* kWorkersFolder = "workers";
// In the workers' folder. Each is followed by a number.
inline constexpr std::string_view kExecutablePrefix = "program-";
inline constexpr std::string_view kScratchPrefix = "scratch-";
inline constexpr std::string_view kPulsePrefix = "pulse-";

// An empty file, whose name says whose the folder is. A running node holds a lock on it.
inline constexpr std::string_view kMarkPrefix = "i-am-";

inline bool is_mark(const os::Path& file) {
  return file.filename().native().starts_with(std::string(kMarkPrefix) + "node-");
}

// Nothing if no node has claimed the folder.
inline std::optional<os::Path> find_mark(const os::Path& folder) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error); entry != end(entry);
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(kMarkPrefix)) return entry->path();
  }
  return std::nullopt;
}

}  // namespace tarn::node
