// How much of a disk each group's blobs take, and how much is left.
#pragma once

#include <map>
#include <optional>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::storage {

struct Usage {
  std::map<GroupId, std::uint64_t> bytes;
  std::optional<std::uint64_t> room;  // Empty if no limit is known.
  std::uint64_t margin = 0;           // With less room than this, the disk is nearly full.
  TARN_FIELDS(bytes, room, margin)

  std::uint64_t of(GroupId group) const { return bytes.contains(group) ? bytes.at(group) : 0; }
};

}  // namespace tarn::storage
