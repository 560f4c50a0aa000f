#include "store/blobs/roll_call.hpp"

#include <memory>

namespace tarn::blobs {

bool RollCall::is_held_by(NodeId node, const BlobId& blob) const {
  const auto answer = lacking.find(node);
  return answer != lacking.end() && !answer->second.contains(blob);
}

std::vector<BlobId> RollCall::too_few(const replication::Membership& members) const {
  std::vector<BlobId> found = blobs;
  std::erase_if(found, [&](const BlobId& blob) {
    return replication::most_voters(members, [&](NodeId voter) { return is_held_by(voter, blob); });
  });
  return found;
}

std::vector<BlobId> RollCall::nowhere() const {
  std::vector<BlobId> found = blobs;
  std::erase_if(found, [&](const BlobId& blob) {
    return std::ranges::any_of(lacking,
                               [&](const auto& answer) { return !answer.second.contains(blob); });
  });
  return found;
}

std::vector<BlobId> lacking_of(const Replica& replica, GroupId group, std::vector<BlobId> blobs) {
  std::erase_if(blobs, [&](const BlobId& blob) { return replica.holds({group, blob}); });
  return blobs;
}

void call_roll(const Replica& replica, GroupId group, std::vector<BlobId> blobs,
               std::function<bool(const RollCall&)> enough,
               std::function<void(const RollCall&)> done) {
  struct Progress {
    RollCall roll;
    std::size_t unanswered = 0;
    std::function<void(const RollCall&)> done;  // Empty once it has been called.
  };
  const std::vector<NodeId> peers = replica.peers_in(group);
  const ListLacking request{group, blobs};
  const auto progress =
      std::make_shared<Progress>(Progress{{std::move(blobs)}, peers.size() + 1, std::move(done)});
  const auto hear = [progress, enough = std::move(enough)](
                        NodeId node, const Result<std::vector<BlobId>>& lacking) {
    if (!progress->done) return;
    if (lacking.ok()) progress->roll.lacking[node] = {lacking->begin(), lacking->end()};
    if (--progress->unanswered == 0 || enough(progress->roll))
      std::exchange(progress->done, nullptr)(progress->roll);
  };
  for (const NodeId peer : peers)
    net::call(replica.transport, {peer}, request, kBlobCall, std::bind_front(hear, peer));
  replica.scheduler().post([&replica, group, progress, hear] {
    hear(replica.self, lacking_of(replica, group, progress->roll.blobs));
  });
}

}  // namespace tarn::blobs
