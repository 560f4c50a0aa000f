// What takes room on a node's disk, and whose it is.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/ids.hpp"

namespace tarn::blocks {

// What counts toward no quota, in bytes.
struct Leftovers {
  // Of the blobs that no arrays have but those that were asked about. Sharers count a part each.
  std::map<ArrayId, std::uint64_t> of_arrays;
  // Of old versions: by the user whose snapshots keep them, and otherwise by their array.
  std::map<std::string, std::uint64_t> kept_by;
  std::map<ArrayId, std::uint64_t> unkept;
  TARN_FIELDS(of_arrays, kept_by, unkept)
};

// The arrays that a user may write.
struct Writable {
  std::set<ArrayId> arrays;
  std::set<ArrayId> own;
  std::uint64_t bytes = 0;  // That they count for, with the rest of the user's quota.
  TARN_FIELDS(arrays, own, bytes)
};

// What a user has on one node, in bytes.
struct Holding {
  // In their own arrays, what they have put in others, and what they have prepared.
  std::uint64_t saved = 0;
  std::map<CallId, std::uint64_t> unsaved;
};

}  // namespace tarn::blocks
