#include "store/replication/membership.hpp"

namespace tarn::replication {

Result<Membership> changed(Membership members, MembershipChange change) {
  const NodeId node = change.node;
  const bool votes = contains(members.voters, node);
  const bool learns = contains(members.learners, node);
  const bool swapping = members.swap.exists();
  const bool replaces = contains(members.voters, change.going);
  const auto refuse = [&](const char* why) {
    return fault(Code::kInvalid, "node {} {}. The members are unchanged", number(node), why);
  };
  switch (change.kind) {
    case MembershipChange::Kind::kAddLearner:
      if (!votes && !learns) members.learners.push_back(node);
      return members;
    case MembershipChange::Kind::kPromote:
      if (!votes && !learns) return refuse("can't be promoted, as it is not a learner");
      if (votes) return members;
      if (swapping) return refuse("can't be promoted during a swap");
      std::erase(members.learners, node);
      members.voters.push_back(node);
      return members;
    case MembershipChange::Kind::kSwap:
      if (votes && (members.swap == Swap{node, change.going} || !replaces)) return members;
      if (!learns || !replaces || swapping) return refuse("can't take that voter's place");
      std::erase(members.learners, node);
      members.voters.push_back(node);
      members.swap = {node, change.going};
      return members;
    case MembershipChange::Kind::kRemove:
      if (node == members.swap.coming || node == members.swap.going) members.swap = {};
      if (votes && members.swap.exists()) return refuse("can't be removed during a swap");
      std::erase(members.learners, node);
      std::erase(members.voters, node);
      if (members.voters.empty()) return refuse("can't be removed, as it is the only voter");
      return members;
    case MembershipChange::Kind::kPrefer:
      if (!votes) return refuse("can't be preferred, as it is not a voter");
      std::erase(members.voters, node);
      members.voters.insert(members.voters.begin(), node);
      return members;
  }
  return refuse("is named in an unknown kind of change");
}

}  // namespace tarn::replication
