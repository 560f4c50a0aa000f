// What the catalog knows: members, groups and named arrays.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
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

// Somebody to whom the operator has issued a key. Users are never forgotten.
struct User {
  UserNumber number{};
  std::uint32_t generation = 0;  // Of the one key that is valid, unless `revoked`.
  bool revoked = false;
  std::optional<std::uint64_t> quota_bytes;  // For the sizes of the arrays that they own.
  TARN_FIELDS(number, generation, revoked, quota_bytes)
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
  TARN_FIELDS(version, members, catalog, groups, groups_per_share, moves, leaving, users,
              unshared_at)

  // 0 for the operator, whose name is empty.
  UserNumber number_of(const std::string& user) const {
    const auto found = users.find(user);
    return found == users.end() ? UserNumber{} : found->second.number;
  }
};

// The rights that an owner has given to others, by user or under kEverybody.
using Shares = std::map<std::string, Right>;

// All that is needed to map an index to a block and a group. Lower ranks have leading extents of 1.
struct LayoutSpec {
  std::uint8_t rank = 1;
  Distribution distribution = Distribution::block;
  Point<kMaxRank> extents{1, 1, 1, 1};
  Point<kMaxRank> block{1, 1, 1, 1};
  Point<kMaxRank> grid{1, 1, 1, 1};  // How many shares lie along each axis.
  std::uint32_t first_share = 0;     // The grid's shares count from here, modulo `shares`.
  std::uint32_t shares = 1;
  std::uint32_t groups_per_share = 1;
  TARN_FIELDS(rank, distribution, extents, block, grid, first_share, shares, groups_per_share)

  bool operator==(const LayoutSpec&) const = default;
};

struct ArrayInfo {
  ArrayId id{};  // Chosen by the catalog.
  std::string name;
  std::string owner;  // Set by the catalog.
  ElementType type = ElementType::float64;
  LayoutSpec layout;
  std::map<std::string, std::string> attributes;
  Shares shares;  // Set by the catalog.
  TARN_FIELDS(id, name, owner, type, layout, attributes, shares)
};

}  // namespace tarn::catalog
