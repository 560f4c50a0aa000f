// What takes room on a node's disk, and counts toward no quota.
#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"

namespace tarn::blocks {

// All are in bytes.
struct Leftovers {
  // Of the blobs that no arrays have but those that were asked about. Sharers count a part each.
  std::map<ArrayId, std::uint64_t> of_arrays;
  // Of old versions: by the user whose snapshots keep them, and otherwise by their array.
  std::map<std::string, std::uint64_t> kept_by;
  std::map<ArrayId, std::uint64_t> unkept;
  // These show whether somebody has passed their quota: the current blobs of all arrays, those that
  // each user has yet to save, and an eighth of the disk.
  std::map<ArrayId, std::uint64_t> current;
  std::map<UserNumber, std::uint64_t> unsaved;
  std::uint64_t margin = 0;
  TARN_FIELDS(of_arrays, kept_by, unkept, current, unsaved, margin)
};

}  // namespace tarn::blocks
