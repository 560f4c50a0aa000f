// What takes room on a node's disk, and counts toward no quota.
#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"

namespace tarn::blocks {

// All are in bytes.
struct Leftovers {
  static constexpr std::uint64_t kHarmlessBytes = 1 << 20;  // No worker is ended for so few.

  // Of the blobs that no arrays have but those that were asked about. Sharers count a part each.
  std::map<ArrayId, std::uint64_t> of_arrays;
  // Of old versions: by the user whose snapshots keep them, and otherwise by their array.
  std::map<std::string, std::uint64_t> kept_by;
  std::map<ArrayId, std::uint64_t> unkept;
  // These show who fills the disk: the current blobs of all arrays, what each user has outside any
  // array, and an eighth of the disk.
  std::map<ArrayId, std::uint64_t> current;
  std::map<UserNumber, std::uint64_t> unsaved;
  std::uint64_t margin = 0;
  bool has_ended_workers = false;  // Of lower classes, whose room is about to be free.
  TARN_FIELDS(of_arrays, kept_by, unkept, current, unsaved, margin, has_ended_workers)
};

}  // namespace tarn::blocks
