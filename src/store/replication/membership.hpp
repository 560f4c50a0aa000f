// Majorities, and the effect of a change on a group's members.
#pragma once

#include <algorithm>

#include "store/replication/host.hpp"

namespace tarn::replication {

inline bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

inline std::size_t majority(const Membership& members) { return members.voters.size() / 2 + 1; }

template <class Predicate>
std::size_t count_voters(const Membership& members, Predicate predicate) {
  return std::ranges::count_if(members.voters, predicate);
}

template <class Predicate>
bool most_voters(const Membership& members, Predicate predicate) {
  return count_voters(members, predicate) >= majority(members);
}

// Fails with kInvalid. A change that has been made already changes nothing.
Result<Membership> changed(Membership members, MembershipChange change);

}  // namespace tarn::replication
