// What a backup asks of the data groups, besides snapshots and reads, and what a restore tells
// them. Only nodes and the operator may send these. All may be repeated.
#pragma once

#include <set>

#include "net/transport.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/receipts.hpp"

namespace tarn::blocks {

// Two users may well both call a step "cycle 1", so groups keep it under this. Empty stays empty.
std::string private_name(const std::string& name, const std::string& user);
// The reverse. Both are empty if it is no such name.
std::pair<std::string, std::string> user_and_name_in(const std::string& private_name);

// Blocks of one number that have the same fingerprint have the same contents, whatever their
// arrays. Those of a copy or a tag keep their originals' until either is written or folded. Backups
// store it.
struct Fingerprint {
  Stamp stamp;
  std::uint64_t makeup = 0;  // A checksum of its shape, its blob's ID and its patch.
  TARN_FIELDS(stamp, makeup)

  auto operator<=>(const Fingerprint&) const = default;
};

// To any replica, with the faults of Read. Gives the fingerprints that an array's written blocks
// had at an index, in order, from block `first`.
struct ListStamps {
  static constexpr net::Method kMethod = 370;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  struct Reply {
    std::vector<std::pair<BlockNumber, Fingerprint>> blocks;
    std::optional<BlockNumber> next;  // Where to go on, unless these are the last.
    TARN_FIELDS(blocks, next)
  };
  GroupId group{};
  LogIndex at = 0;
  ArrayId array{};
  BlockNumber first = 0;
  TARN_FIELDS(group, at, array, first)
};

// As in NameRecord. Backups of formats 1 and 2 store it.
struct SavedName {
  Written wrote;
  bool is_idle = false;
  RangeSet unused;
  TARN_FIELDS(wrote, is_idle, unused)
};
using SavedNames = std::map<std::string, SavedName>;  // By private_name().

// The applied transactions whose names the group records. Linearizable. kBusy if a Python step of
// release 0.5.0 is still prepared.
struct ListNames {
  static constexpr net::Method kMethod = 371;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  struct Reply {
    std::map<std::string, NameRecord> applied;
    std::set<std::uint64_t> receipts;  // The checksums of all that the group holds for steps.
    std::set<ArrayId> holders;         // Of those that are sought.
    TARN_FIELDS(applied, receipts, holders)
  };
  GroupId group{};
  std::set<std::uint64_t> sought;
  TARN_FIELDS(group, sought)
};

// Makes arrays refuse writes for good, as tags do. kSplit, kNotFound.
struct Freeze {
  static constexpr net::Method kMethod = 374;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  std::vector<ArrayId> arrays;
  TARN_FIELDS(group, arrays)
};

}  // namespace tarn::blocks
