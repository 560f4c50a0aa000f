// Finds out which of a group's members hold some blobs.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "store/blobs/replica.hpp"

namespace tarn::blobs {

struct RollCall {
  std::vector<BlobId> blobs;
  std::map<NodeId, std::set<BlobId>> lacking;  // For each member that has answered.

  bool is_held_by(NodeId node, const BlobId& blob) const;
  // Those that most voters are not known to hold.
  std::vector<BlobId> too_few(const replication::Membership& members) const;
  // Those that nobody is known to hold.
  std::vector<BlobId> nowhere() const;
};

// Those of `blobs` of which this node has no good copy.
std::vector<BlobId> lacking_of(const Replica& replica, GroupId group, std::vector<BlobId> blobs);

// Asks every member. Calls `done` once all have answered or failed to, or else as soon as an answer
// makes it `enough`.
void call_roll(const Replica& replica, GroupId group, std::vector<BlobId> blobs,
               std::function<bool(const RollCall&)> enough,
               std::function<void(const RollCall&)> done);

}  // namespace tarn::blobs
