// The names in a node's folder.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "base/os/file.hpp"

namespace tarn::node {

inline constexpr const char* kStoreFolder = "store";
inline constexpr const char* kHistoryFolder = "history";
inline constexpr const char* kWorkersFolder = "workers";
// In the workers' folder. Each is followed by a number.
inline constexpr std::string_view kExecutablePrefix = "program-";
inline constexpr std::string_view kScratchPrefix = "scratch-";
inline constexpr std::string_view kPulsePrefix = "pulse-";

// An empty file, whose name says whose the folder is. A running node holds a lock on it.
inline constexpr std::string_view kMarkPrefix = "i-am-";

// A line for each program, with its ID and who cancelled it. The name ends with the format's
// version.
inline constexpr const char* kCancellationsFile = "cancellations-1";

inline bool has_blobs(const os::Path& folder) {
  std::error_code error;
  return std::filesystem::exists(folder / kStoreFolder / "blobs.data", error);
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

// The mark's name goes on with this, and a checksum of the first placement.
inline constexpr std::string_view kPlacementInfix = "-placement-";

inline std::string owner_name(std::uint64_t cluster, NodeId node) {
  return fmt::format("node-{}-of-cluster-{:016x}", number(node), cluster);
}

// Fails with kInvalid if another node, or a node of another cluster, has claimed the folder.
inline Status check_owner(const os::Path& folder, std::uint64_t cluster, NodeId node) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kMarkPrefix)) continue;
    const std::string found =
        name.substr(kMarkPrefix.size(), name.find(kPlacementInfix) - kMarkPrefix.size());
    if (found == owner_name(cluster, node)) continue;
    return fault(Code::kInvalid,
                 "{} holds the data of {}, not of {}. Nothing changed; give this node its own "
                 "folder, or an empty one",
                 folder.string(), found, owner_name(cluster, node));
  }
  return error ? os::system_fault(error.value(), "list " + folder.string()) : Status{};
}

}  // namespace tarn::node
