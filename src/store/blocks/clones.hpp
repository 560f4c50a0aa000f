// How an array comes to share another's blobs. docs/internals/clones.md has the protocol.
#pragma once

#include <map>
#include <vector>

#include "store/blocks/protocol.hpp"

namespace tarn::blocks {

// What an array is a clone of.
struct Original {
  static constexpr std::uint32_t kSinceFormat = 5;

  ArrayId array{};
  bool freezes = false;  // The clone refuses writes for good.
  TARN_FIELDS(array, freezes)

  bool operator==(const Original&) const = default;
};

// Fixes the contents of new arrays as those that their originals have now, and takes no time for
// blocks. Each must have its original's layout. kConflict: an original has changed after `since`.
// kNotFound: an array was dropped.
struct BeginClones {
  static constexpr net::Method kMethod = 350;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  LogIndex since = 0;
  std::map<ArrayId, Original> clones;
  TARN_FIELDS(group, since, clones)
};

// Succeeds once these clones have all their blocks, even if the group has split since they began.
// They must not be used before. kConflict: one has not begun, or was dropped.
struct FinishClones {
  static constexpr net::Method kMethod = 351;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  std::vector<ArrayId> clones;
  TARN_FIELDS(group, clones)
};

// The log entry that gives them about so many more blocks. Its value is whether they have all.
struct FillClones {
  std::vector<ArrayId> clones;
  std::uint64_t blocks = 0;
  TARN_FIELDS(clones, blocks)
};

// A clone that is still to get its original's blocks from `next` on, as they were at `as_of`.
struct Filling {
  ArrayId original{};
  LogIndex as_of = 0;
  BlockNumber next = 0;
  TARN_FIELDS(original, as_of, next)
};

// A part of a group's state.
struct Clones {
  static constexpr std::uint32_t kSinceFormat = 5;

  std::map<ArrayId, bool> is_frozen;  // For each that has begun, until it is dropped.
  std::map<ArrayId, Filling> unfilled;
  // Of clones and heirs. A replica that has not applied this entry lacks some of their blocks,
  // though none of those has changed so late.
  std::map<ArrayId, LogIndex> whole_at;
  TARN_FIELDS(is_frozen, unfilled, whole_at)
};

}  // namespace tarn::blocks
