// What the catalog knows: members, groups and named arrays.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/program_class.hpp"
#include "tarn/types.hpp"

namespace tarn::catalog {

struct Member {
  NodeId id{};
  std::string host;
  std::uint16_t port = 0;
  std::string machine;  // No two replicas of a group share one, unless the cluster has only one.
  std::string rack;
  TARN_FIELDS(id, host, port, machine, rack)

  bool operator==(const Member&) const = default;
};

// The highest class that a user's programs may take.
struct GrantedClass {
  static constexpr std::uint32_t kSinceFormat = 5;

  ProgramClass highest = ProgramClass::kNormal;
  TARN_FIELDS(highest)
};

// Somebody to whom the operator has issued a key. Users are never forgotten.
struct User {
  UserNumber number{};
  std::uint32_t generation = 0;  // Of the one key that is valid, unless `revoked`.
  bool revoked = false;
  std::optional<std::uint64_t> quota_bytes;  // For the sizes of the arrays that they own.
  GrantedClass granted;
  TARN_FIELDS(number, generation, revoked, quota_bytes, granted)
};

// Nothing uses these. It is a field because release 0.3.0's maps have it.
struct Admissions {
  static constexpr std::uint32_t kSinceFormat = 4;

  std::map<NodeId, std::uint64_t> numbers;
  TARN_FIELDS(numbers)
};

// Groups with consecutive IDs.
struct GroupRange {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
  TARN_FIELDS(first, count)

  std::uint32_t end() const { return first + count; }
  bool contains(GroupId group) const { return number(group) - first < count; }
  bool operator==(const GroupRange&) const = default;
};

// A split retires all the groups that hold blocks, and gives those to a new *tier* of groups. See
// tiers.hpp.
struct Splits {
  static constexpr std::uint32_t kSinceFormat = 5;
  std::vector<std::uint32_t> firsts;  // The first ID of each tier but the founders'.
  std::set<GroupId> under_way;        // The retired groups whose children don't yet stand alone.
  TARN_FIELDS(firsts, under_way)
};

struct ClusterMap {
  std::uint64_t version = 0;
  std::vector<Member> members;  // In order of ID.
  std::vector<NodeId> catalog;  // The catalog group's replicas.
  // Each data group's replicas, by GroupId. The first is the one that should lead.
  std::vector<std::vector<NodeId>> groups;
  // Groups come in shares of this many, with consecutive IDs, which start out on one owner.
  std::uint32_t groups_per_share = 1;
  // The groups whose replicas are being moved, and the replicas that each is to have.
  std::map<GroupId, std::vector<NodeId>> moves;
  std::set<NodeId> leaving;  // Members that are being drained.
  std::map<std::string, User> users;
  std::uint64_t unshared_at = 0;  // The last version in which a right to some array was taken away.
  Admissions admissions;
  Splits splits;
  struct LastLoss {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::uint64_t version = 0;  // The first that came after it.
    TARN_FIELDS(version)
  } last_loss;
  // A random token for each node that was ever added. One that a catalog lacks, it has forgotten.
  struct Arrivals {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::map<NodeId, std::uint64_t> tokens;
    TARN_FIELDS(tokens)
  } arrivals;
  TARN_FIELDS(version, members, catalog, groups, groups_per_share, moves, leaving, users,
              unshared_at, admissions, splits, last_loss, arrivals)

  // The groups that hold blocks.
  GroupRange last_tier() const {
    const std::uint32_t first = splits.firsts.empty() ? 0 : splits.firsts.back();
    return {first, static_cast<std::uint32_t>(groups.size()) - first};
  }
  std::uint32_t share_count() const { return last_tier().count / groups_per_share; }

  // 0 for the operator, whose name is empty.
  UserNumber number_of(const std::string& user) const {
    const auto found = users.find(user);
    return found == users.end() ? UserNumber{} : found->second.number;
  }
};

// The operator, whose name is empty, has every class.
inline ProgramClass highest_class(const ClusterMap& map, const std::string& user) {
  if (user.empty()) return ProgramClass::kReserved;
  const auto found = map.users.find(user);
  return (found == map.users.end() ? GrantedClass{} : found->second.granted).highest;
}

// The rights that an owner has given to others, by user or under kEverybody.
using Shares = std::map<std::string, Right>;

// How blocks of the default distribution go to shares. Blocks form *cells*, and cells *bricks*. The
// cells are put in order, brick by brick, and dealt round the shares in *runs*. It all depends on
// the dealt axes alone, so arrays that have those in common can be dealt alike.
struct Deal {
  static constexpr std::uint32_t kSinceFormat = 3;

  Point<kMaxRank> cell{};             // In blocks. It is 0 along an axis that is not dealt.
  Point<kMaxRank> cells{1, 1, 1, 1};  // Past these, along the slowest axis, the deal repeats.
  Point<kMaxRank> brick{1, 1, 1, 1};  // In cells.
  Index run = 0;                      // In cells.
  TARN_FIELDS(cell, cells, brick, run)

  bool exists() const { return run > 0; }
  bool operator==(const Deal&) const = default;
};

// All that is needed to map an index to a block and a group. Lower ranks have leading extents of 1.
struct LayoutSpec {
  std::uint8_t rank = 1;
  Distribution distribution = Distribution::block;
  Point<kMaxRank> extents{1, 1, 1, 1};
  Point<kMaxRank> block{1, 1, 1, 1};
  Point<kMaxRank> grid{1, 1, 1, 1};  // How many shares lie along each axis, if there is no deal.
  std::uint32_t first_share = 0;     // The layout's shares count from here, modulo `shares`.
  std::uint32_t shares = 1;
  std::uint32_t groups_per_share = 1;
  // The cyclic distributions have none. Nor have arrays from format 2, where each share has one box
  // of the grid.
  Deal deal;
  // The ID of the layout's first group. It is 0 in the catalog, and in_tier() sets it.
  struct Tier {
    static constexpr std::uint32_t kSinceFormat = 5;
    std::uint32_t first = 0;
    TARN_FIELDS(first)
    bool operator==(const Tier&) const = default;
  } tier;
  TARN_FIELDS(rank, distribution, extents, block, grid, first_share, shares, groups_per_share, deal,
              tier)

  std::uint64_t group_count() const { return std::uint64_t{shares} * groups_per_share; }
  // About how many nodes lead its groups. That is more than `shares` once they have split.
  std::uint64_t owners() const { return std::max<std::uint64_t>(shares, group_count() / 2); }

  // The extent of the first axis.
  Index length() const { return extents[kMaxRank - rank]; }
  void set_length(Index length) { extents[kMaxRank - rank] = length; }
  // No block may hold both old and new elements: a program that knows only the old length could
  // overwrite it whole.
  bool can_grow() const { return deal.exists() && length() % block[kMaxRank - rank] == 0; }
  bool operator==(const LayoutSpec&) const = default;
};

// Says that a step may have written blocks beyond an array's length. Format 3 made these, and so
// does a catalog that has gone back.
struct Reservation {
  static constexpr std::uint32_t kSinceFormat = 3;
  static constexpr const char* kUndecided = "(undecided)";  // Only in the reply to a List.

  std::string step;  // Its name.
  Index end = 0;     // Of what it, or an earlier one, may have written.
  TARN_FIELDS(step, end)

  bool exists() const { return !step.empty(); }
};

// Says that an array may lack saved writes, and refuses to be used. See blocks/doubts.hpp.
struct Doubt {
  static constexpr std::uint32_t kSinceFormat = 5;

  std::uint64_t mark = 0;  // Each loss gives it another.
  TARN_FIELDS(mark)

  bool exists() const { return mark != 0; }
};

// Whether an array is a tag, and whether it is only kept in case somebody undeletes it.
struct Standing {
  static constexpr std::uint32_t kSinceFormat = 5;

  bool is_tag = false;
  std::uint32_t deleted_s = 0;  // By the wall clock, or 0.
  TARN_FIELDS(is_tag, deleted_s)

  bool is_deleted() const { return deleted_s != 0; }
};

// The attribute in which labels/stored.hpp keeps an array's coordinates, or names their array.
inline constexpr const char* kCoordinatesKey = "tarn:field";

struct ArrayInfo {
  ArrayId id{};  // Chosen by the catalog.
  std::string name;
  std::string owner;  // Set by the catalog.
  ElementType type = ElementType::float64;
  LayoutSpec layout;
  std::map<std::string, std::string> attributes;
  Shares shares;            // Set by the catalog.
  Reservation reservation;  // Set by the catalog.
  Doubt doubt;              // Set by the catalog.
  Standing standing;        // Set by the catalog.
  TARN_FIELDS(id, name, owner, type, layout, attributes, shares, reservation, doubt, standing)

  // Whether its size in bytes would pass 63 bits.
  bool size_overflows() const {
    auto bytes = static_cast<Index>(size_of(type));
    return std::ranges::any_of(layout.extents, [&](Index extent) {
      return __builtin_mul_overflow(bytes, extent, &bytes);
    });
  }
  ArrayInfo with_length(Index length) const {
    ArrayInfo other = *this;
    other.layout.set_length(length);
    return other;
  }
};

}  // namespace tarn::catalog
