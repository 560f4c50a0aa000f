// Majorities, and the effect of a change on a group's members.
#pragma once

#include <algorithm>

#include "store/replication/host.hpp"

namespace tarn::replication {

inline bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// The voters, but for one, of whom a majority is needed.
struct Electorate {
  const std::vector<NodeId>& voters;
  std::optional<NodeId> but;

  template <class Predicate>
  bool most(Predicate predicate) const {
    const std::size_t count =
        std::ranges::count_if(voters, [&](NodeId node) { return node != but && predicate(node); });
    return 2 * count > voters.size() - (but ? 1 : 0);
  }
};

template <class Predicate>
std::size_t count_voters(const Membership& members, Predicate predicate) {
  return std::ranges::count_if(members.voters, predicate);
}

// Whether they are a majority. During a swap that is one of the old voters and one of the new.
template <class Predicate>
bool most_voters(const Membership& members, Predicate predicate) {
  if (!members.swap.exists()) return Electorate{members.voters}.most(predicate);
  return Electorate{members.voters, members.swap.coming}.most(predicate) &&
         Electorate{members.voters, members.swap.going}.most(predicate);
}

// Whether they could be a majority before or after the swap, if there is one.
template <class Predicate>
bool most_old_or_new_voters(const Membership& members, Predicate predicate) {
  if (!members.swap.exists()) return most_voters(members, predicate);
  return Electorate{members.voters, members.swap.coming}.most(predicate) ||
         Electorate{members.voters, members.swap.going}.most(predicate);
}

// Fails with kInvalid. A change that has been made already changes nothing.
Result<Membership> changed(Membership members, MembershipChange change);

}  // namespace tarn::replication
