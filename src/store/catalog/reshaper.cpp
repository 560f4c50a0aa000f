#include "store/catalog/reshaper.hpp"

#include <algorithm>

#include "store/blobs/protocol.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"
#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

using replication::Membership;
using replication::MembershipChange;
using Kind = MembershipChange::Kind;

constexpr Duration kCatchUpPatience = std::chrono::milliseconds(500);

std::vector<NodeId> not_in(std::vector<NodeId> nodes, const std::vector<NodeId>& others) {
  std::erase_if(nodes, [&](NodeId node) { return contains(others, node); });
  return nodes;
}

// Whether two nodes can fail together, as they have one machine or rack and some node has another.
bool share(std::string Member::*site, const ClusterMap& map, NodeId one, NodeId other) {
  const Member* first = find_member(map, one);
  const Member* second = find_member(map, other);
  return first != nullptr && second != nullptr && first->*site == second->*site &&
         std::ranges::count(map.members, first->*site, site) < std::ssize(map.members);
}

// A catalog that has gone back may place a group where it has left no trace, and could not reach
// its leader to move it there. The map must then follow the group.
std::vector<NodeId> within_reach(const ClusterMap& map, const std::vector<NodeId>& mapped,
                                 const Membership& members, NodeId leader) {
  if (contains(mapped, leader)) return mapped;
  const Topology topology(map.members);
  std::vector<NodeId> replicas;
  for (const std::vector<NodeId>& nodes : {{leader}, members.voters, mapped}) {
    for (const NodeId node : nodes) {
      if (replicas.size() < mapped.size() && find_member(map, node) != nullptr &&
          topology.may_join(node, replicas))
        replicas.push_back(node);
    }
  }
  return replicas.size() == mapped.size() ? replicas : mapped;
}

// A newcomer that has every blob makes up for any one voter that leaves, so a full disk among those
// that stay holds nothing up. Any other removal needs the blobs on all that are wanted.
std::vector<NodeId> who_needs_blobs(const std::vector<NodeId>& present, const Membership& members,
                                    const std::vector<NodeId>& wanted,
                                    const MembershipChange& change) {
  std::vector<NodeId> newcomers = not_in(wanted, present);
  // A catalog that has gone back may take it for a present replica.
  if (change.kind != Kind::kRemove) newcomers.push_back(change.node);
  const bool ends_move = std::ranges::is_permutation(not_in(members.voters, {change.node}), wanted);
  const bool is_first = not_in(present, members.voters).empty() && contains(present, change.node) &&
                        not_in(newcomers, members.voters) != newcomers;
  const bool is_made_up_for = is_first || (ends_move && !newcomers.empty());
  return change.kind != Kind::kRemove || is_made_up_for ? newcomers : wanted;
}

}  // namespace

std::optional<MembershipChange> next_change(const ClusterMap& map, const Membership& members,
                                            const std::vector<NodeId>& wanted) {
  const std::vector<NodeId> stray_learners = not_in(members.learners, wanted);
  if (!stray_learners.empty()) return {{Kind::kRemove, stray_learners.front()}};

  const std::vector<NodeId> coming = not_in(wanted, members.voters);
  const std::vector<NodeId> absent = not_in(coming, members.learners);
  if (!absent.empty()) return {{Kind::kAddLearner, absent.front()}};

  if (const replication::Swap& swap = members.swap; swap.exists()) {
    // The move may have been redirected, and no other voter can change until the swap has ended.
    const NodeId leaving = contains(wanted, swap.coming) ? swap.going : swap.coming;
    const bool must_prefer = members.voters.front() == leaving && wanted.front() != leaving &&
                             contains(members.voters, wanted.front());
    if (must_prefer) return {{Kind::kPrefer, wanted.front()}};
    return {{Kind::kRemove, leaving}};
  }

  const std::vector<NodeId> going = not_in(members.voters, wanted);
  if (!coming.empty() && (going.empty() || members.voters.size() <= wanted.size())) {
    for (const auto site : {&Member::machine, &Member::rack}) {
      for (const NodeId learner : coming) {
        for (const NodeId voter : going)
          if (share(site, map, voter, learner)) return {{Kind::kSwap, learner, voter}};
      }
    }
    return {{Kind::kPromote, coming.front()}};
  }
  // Before any removal, so that a leader that is going hands over once, to the right node.
  if (members.voters.front() != wanted.front() && contains(members.voters, wanted.front())) {
    return {{Kind::kPrefer, wanted.front()}};
  }
  if (!going.empty()) return {{Kind::kRemove, going.front()}};
  return std::nullopt;
}

Reshaper::Reshaper(net::Transport& transport, replication::Host& host, NodeId self, MapCache& cache,
                   blocks::Router& router, const ServiceOptions& options)
    : transport_(transport),
      host_(host),
      self_(self),
      cache_(cache),
      router_(router),
      options_(options) {}

void Reshaper::reshape(const Reshape& request, const Done<bool>& done) {
  host_.read_index(request.group, [this, request, done](const Result<LogIndex>& applied) {
    if (!applied.ok()) return done(for_caller(request.group, applied.status()));
    if (Status status = check_current(request); !status.ok()) return done(status);
    step(request, done);
  });
}

void Reshaper::step(const Reshape& request, const Done<bool>& done) {
  const GroupId group = request.group;
  const Membership members = host_.members(group);
  const auto needed = next_change(cache_.map(), members, request.replicas);
  // The last change may not be committed yet. One that changes nothing succeeds only once it is.
  const auto change = needed.value_or(MembershipChange{Kind::kPrefer, request.replicas.front()});

  // The voters change only while every replica that stays has the log, and enough have the blobs.
  const bool changes_voters =
      change.kind == Kind::kPromote || change.kind == Kind::kSwap ||
      (change.kind == Kind::kRemove && contains(members.voters, change.node));
  const CheckReplica check{group, request.version, changes_voters ? last_index(group) : 0};
  const auto answer = [this, group, done, arrived = !needed](const Result<Nothing>& changed) {
    changed.ok() ? done(arrived) : done(for_caller(group, changed.status()));
  };
  const std::vector<NodeId> need_blobs =
      who_needs_blobs(replicas_of(cache_.map(), group), members, request.replicas, change);
  check_all(request.replicas, check, need_blobs, [=, this](const Status& ready) {
    if (!ready.ok()) return done(Status{Code::kBusy, ready.message});
    if (Status status = check_current(request); !status.ok()) return done(status);
    if (host_.members(group) != members) return done(false);
    host_.change_membership(group, change, answer);
  });
}

// A read's index may lie before the last change of members.
LogIndex Reshaper::last_index(GroupId group) const {
  const std::vector<replication::ReplicaStatus> replicas = host_.status();
  const auto found = std::ranges::find(replicas, group, &replication::ReplicaStatus::group);
  return found != replicas.end() ? found->last_index : 0;
}

void Reshaper::check_all(const std::vector<NodeId>& nodes, CheckReplica check,
                         const std::vector<NodeId>& need_blobs,
                         std::function<void(const Status&)> done) {
  const auto one_done = gather(nodes.size(), std::move(done));
  for (const NodeId node : nodes) {
    check.needs_blobs = contains(need_blobs, node);
    net::call(transport_, {.node = node}, check, {},
              [one_done](const Result<Nothing>& reply) { one_done(reply.status()); });
  }
}

Status Reshaper::check_current(const Reshape& request) const {
  const ClusterMap& map = cache_.map();
  const auto move = map.moves.find(request.group);
  if (map.version >= request.version && move != map.moves.end() &&
      move->second == request.replicas) {
    return {};
  }
  return fault(Code::kBusy, "node {} knows of no such move", number(self_));
}

Status Reshaper::for_caller(GroupId group, const Status& failure) const {
  const bool deposed = failure.code == Code::kNotLeader || failure.code == Code::kUnreachable;
  return deposed ? blocks::not_leader(group, host_.leader_of(group)) : failure;
}

void Reshaper::check_replica(const CheckReplica& request, const Done<>& done) {
  if (cache_.map().version < request.version) {
    return done(fault(Code::kBusy, "node {} has an old map", number(self_)));
  }
  if (request.index == 0) return done(Nothing{});
  const GroupId group = request.group;
  if (group == kCatalogGroup && request.needs_blobs && options_.fetches_runs(cache_.map().leaving))
    return done(fault(Code::kBusy, "node {} has records of runs to copy", number(self_)));
  const auto on_count = [this, done](const Result<std::uint64_t>& missing) {
    if (!missing.ok() || *missing == 0) return done(result_of(missing.status()));
    done(fault(Code::kBusy, "node {} has {} blobs to copy", number(self_), *missing));
  };
  // A replica that forgot the last change could later form a majority with one that has left.
  host_.await_saved(
      group, request.index, kCatchUpPatience, [=, this](const Result<Nothing>& applied) {
        if (!applied.ok() || group == kCatalogGroup || !request.needs_blobs) return done(applied);
        net::call(transport_, {.node = self_}, blobs::CountMissing{group}, {}, on_count);
      });
}

std::map<GroupId, std::vector<NodeId>> Reshaper::astray() const {
  const ClusterMap& map = cache_.map();
  std::map<GroupId, std::vector<NodeId>> groups;
  for (const replication::ReplicaStatus& replica : host_.status()) {
    const GroupId group = replica.group;
    if (replica.role == replication::Role::kLeader && has_group(map, group) &&
        !map.moves.contains(group) && next_change(map, replica.members, replicas_of(map, group))) {
      groups[group] = within_reach(map, replicas_of(map, group), replica.members, self_);
    }
  }
  return groups;
}

std::map<GroupId, GroupRange> Reshaper::misjudged() const {
  const ClusterMap& map = cache_.map();
  std::map<GroupId, GroupRange> groups;
  for (const auto& [group, estate] : options_.estates()) {
    if (estate.leads && has_group(map, group) && !map.splits.under_way.contains(group) &&
        (estate.is_unsettled || is_retired(map, group) != (estate.children.count > 0)))
      groups[group] = estate.children;
  }
  return groups;
}

std::set<GroupId> Reshaper::departed() const {
  std::set<GroupId> groups;
  for (const replication::ReplicaStatus& replica : host_.status()) groups.insert(replica.group);
  if (options_.groups_with_blobs) {
    for (const GroupId group : options_.groups_with_blobs()) groups.insert(group);
  }
  const ClusterMap& map = cache_.map();
  std::erase_if(groups, [&](GroupId group) {
    return !has_group(map, group) || map.moves.contains(group) ||
           contains(replicas_of(map, group), self_);
  });
  return groups;
}

// The cached map may be from before this node was given the group, so the catalog is asked first.
// A move that starts after that answer can't add this node until the cache knows of the move.
void Reshaper::drop_departed() {
  if (dropping_ || departed().empty()) return;
  dropping_ = true;
  router_.call(ReadMap{}, [this](const Result<ClusterMap>& current) {
    dropping_ = false;
    if (!current.ok()) return;
    cache_.learn(*current);
    for (const GroupId group : departed()) drop_if_left(group);
  });
}

// The catalog may have gone back to before the group came here. Only the group itself knows.
void Reshaper::drop_if_left(GroupId group) {
  if (!asking_.insert(group).second) return;
  // A replica that has missed a split may have the last copies of its heirs' blocks.
  const bool is_undivided =
      is_retired(cache_.map(), group) && options_.estates()[group].is_undivided;
  const GroupRange heirs = is_undivided ? heirs_of(cache_.map(), group) : GroupRange{};
  const auto one_done = gather(1 + heirs.count, [this, group](const Status& is_needless) {
    asking_.erase(group);
    if (!is_needless.ok() || !departed().contains(group)) return;
    if (host_.drop(group, replicas_of(cache_.map(), group)) && options_.on_drop)
      options_.on_drop(group);
  });
  const auto ask = [&](GroupId asked) {
    router_.call(HasLeft{asked, self_}, [=, this](const Result<bool>& left) {
      const bool does_without = left.ok() && (*left || (asked != group && host_.caught_up(asked)));
      one_done(does_without ? Status{} : Status{Code::kBusy});
    });
  };
  ask(group);
  for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir) ask(GroupId{heir});
}

void Reshaper::has_split(const HasSplit& request, const Done<bool>& done) {
  host_.read_index(request.group, [this, request, done](const Result<LogIndex>& applied) {
    if (!applied.ok()) return done(for_caller(request.group, applied.status()));
    done(options_.estates()[request.group].children.count > 0);
  });
}

void Reshaper::has_left(const HasLeft& request, const Done<bool>& done) {
  host_.read_index(request.group, [this, request, done](const Result<LogIndex>& applied) {
    if (!applied.ok()) return done(for_caller(request.group, applied.status()));
    done(host_.excludes(request.group, request.node));
  });
}

}  // namespace tarn::catalog
