#include "store/catalog/roster.hpp"

#include <algorithm>

#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"
#include "store/replication/host.hpp"

namespace tarn::catalog {
namespace {

constexpr std::size_t kMaxUsers = 10'000;  // They are all in the map, which every node holds.

}  // namespace

Status check_user_exists(const ClusterMap& map, const std::string& user) {
  if (map.users.contains(user)) return {};
  return fault(Code::kNotFound, "there is no user {}. `tarn user list` shows those there are",
               user);
}

Status Roster::change(const ChangeUser& change) {
  const auto found = map_.users.find(change.user);
  if (found == map_.users.end()) {
    if (change.kind != ChangeUser::Kind::kIssueKey) return check_user_exists(map_, change.user);
    if (map_.users.size() == kMaxUsers) {
      return fault(Code::kLimit, "a cluster can have {} users. No key was issued", kMaxUsers);
    }
    map_.users.emplace(change.user, User{unused_number(), leap_from(0)});
  } else if (User& user = found->second; change.kind == ChangeUser::Kind::kSetQuota) {
    user.quota_bytes = change.quota_bytes;
  } else if (change.kind == ChangeUser::Kind::kSetClass) {
    user.granted = change.granted;
  } else {
    if (change.kind == ChangeUser::Kind::kIssueKey && user.generation == UINT32_MAX)
      return fault(Code::kLimit, "{} has had all the keys that a user can have", change.user);
    user.revoked = change.kind == ChangeUser::Kind::kRevokeKey;
    if (!user.revoked) user.generation += 1 + leap_from(user.generation);
  }
  ++map_.version;
  return {};
}

Status Roster::check_room_for(const std::map<std::string, User>& users) const {
  const auto is_new = [this](const auto& user) { return !map_.users.contains(user.first); };
  if (map_.users.size() + std::ranges::count_if(users, is_new) <= kMaxUsers) return {};
  return fault(Code::kLimit, "a cluster can have {} users", kMaxUsers);
}

void Roster::add_without_keys(const std::map<std::string, User>& users) {
  using Kind = ChangeUser::Kind;
  for (const auto& [name, user] : users) {
    if (map_.users.contains(name)) continue;
    for (const Kind kind : {Kind::kIssueKey, Kind::kRevokeKey, Kind::kSetQuota, Kind::kSetClass})
      TARN_CHECK(change(ChangeUser{kind, name, user.quota_bytes, user.granted}).ok());
  }
}

void Roster::revoke_all_keys() {
  for (auto& [name, user] : map_.users) user.revoked = true;
  ++map_.version;
}

UserNumber Roster::unused_number() const {
  std::set<UserNumber> used{UserNumber{}};
  for (const auto& [name, user] : map_.users) used.insert(user.number);
  auto candidate = static_cast<std::uint16_t>(tenure_.salt >> 48);
  while (used.contains(UserNumber{candidate})) ++candidate;
  return UserNumber{candidate};
}

// Up to a thousandth of the generations that are left.
std::uint32_t Roster::leap_from(std::uint32_t generation) const {
  return static_cast<std::uint32_t>(tenure_.salt % std::max((UINT32_MAX - generation) / 1024, 1U));
}

void Roster::resume(std::uint64_t epoch, const ClusterMap& newest) {
  if (epoch <= tenure_.epoch) return;
  tenure_.epoch = epoch;
  if (newest.version > map_.version && !newest.members.empty()) {
    map_ = newest;
    highest_id_ = std::max(highest_id_, newest.members.back().id);
  }
  map_.version = std::max(map_.version, epoch << replication::kEpochShift);
  note_unsharing();
}

void Roster::outrun(std::uint64_t version) {
  if (version <= map_.version) return;
  map_.version = version;
  note_unsharing();
}

void Roster::found(const ClusterMap& first) {
  if (map_.version > 0 || first.members.empty()) return;
  map_ = first;
  highest_id_ = first.members.back().id;
}

Status Roster::change(const ChangeMembers& change) {
  if (Status status = check(change); !status.ok()) return status;
  for (const Member& member : change.added()) {
    map_.members.push_back(member);
    highest_id_ = member.id;
    if (change.arrival.token != 0) map_.arrivals.tokens[member.id] = change.arrival.token;
  }
  map_.leaving.merge(change.drained());
  publish();
  return {};
}

Status Roster::check(const ChangeMembers& change) const {
  const std::vector<Member> added = change.added();
  NodeId highest = highest_id_;
  for (const Member& member : added) {
    if (member.id <= highest) {
      return fault(Code::kExists, "cannot add node {}: IDs are never reused. The next is {}",
                   number(member.id), number(highest) + 1);
    }
    highest = member.id;
  }
  const std::set<NodeId> drained = change.drained();
  for (const NodeId node : drained) {
    if (find_member(map_, node) != nullptr) continue;
    return fault(Code::kNotFound, "node {} is not a member. `tarn status` lists those that are",
                 number(node));
  }
  std::vector<Member> staying = map_.members;
  staying.insert(staying.end(), added.begin(), added.end());
  const std::size_t machines_meanwhile = Topology(staying).machines();
  std::erase_if(staying, [&](const Member& member) {
    return drained.contains(member.id) || map_.leaving.contains(member.id);
  });
  Status status = check_viable(staying);
  if (status.ok() && on_one_machine(map_) && machines_meanwhile == 2) {
    status =
        fault(Code::kInvalid,
              "a cluster can leave its one machine only for two or more others, added at once");
  }
  if (status.ok() && drained.size() > 1 && Topology(staying).machines() == 1 &&
      !has_all_replicas(map_, staying.front().machine)) {
    status = fault(Code::kInvalid, "replicas on several machines can't be moved to one");
  }
  if (!status.ok()) status.message = "the members were not changed: " + status.message;
  return status;
}

void Roster::start(std::uint64_t version, const Moves& moves) {
  if (version != map_.version) return;
  for (const auto& [group, replicas] : moves) map_.moves[group] = replicas;
  publish();
}

void Roster::finish(GroupId group, const std::vector<NodeId>& replicas) {
  const auto move = map_.moves.find(group);
  if (move == map_.moves.end() || move->second != replicas) return;
  map_.moves.erase(move);
  (group == kCatalogGroup ? map_.catalog : map_.groups.at(number(group))) = replicas;
  publish();
}

void Roster::split(std::uint64_t version, std::uint32_t children) {
  if (version != map_.version || !map_.splits.under_way.empty()) return;
  const GroupRange parents = map_.last_tier();
  for (std::uint32_t group = parents.first; group < parents.end(); ++group) {
    const std::vector<NodeId> replicas = map_.groups[group];
    map_.groups.insert(map_.groups.end(), children, replicas);
    map_.splits.under_way.insert(GroupId{group});
  }
  map_.splits.firsts.push_back(parents.end());
  publish();
}

void Roster::finish_split(GroupId group) {
  if (map_.splits.under_way.erase(group) > 0) publish();
}

void Roster::publish() {
  ++map_.version;
  // A move that was redirected may have left a voter on a node that the map no longer names.
  if (map_.leaving.empty() || !map_.moves.empty()) return;
  std::set<NodeId> emptied = map_.leaving;
  for (const GroupId group : all_groups(map_)) {
    for (const NodeId node : replicas_of(map_, group)) emptied.erase(node);
  }
  std::erase_if(map_.members, [&](const Member& member) { return emptied.contains(member.id); });
  std::erase_if(map_.leaving, [&](NodeId node) { return emptied.contains(node); });
}

}  // namespace tarn::catalog
