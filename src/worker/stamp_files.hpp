// What a node has at some paths, for a caller that compares its machines' files.
#pragma once

#include <string>
#include <vector>

#include "net/transport.hpp"
#include "process_state/ambient/used_files.hpp"

namespace tarn::worker {

struct StampFiles {
  static constexpr net::Method kMethod = 642;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::vector<std::string> paths;
  bool whole = false;  // Large files are to be read too.
  TARN_FIELDS(paths, whole)
  using Reply = std::vector<ambient::UsedFile>;

  // This may wait long for the disk.
  Reply answer() const {
    Reply files;
    for (const std::string& path : paths) files.push_back(ambient::stamp_file(path, whole));
    return files;
  }
};

}  // namespace tarn::worker
