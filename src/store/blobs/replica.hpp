// What the pieces of one node's blob service share.
#pragma once

#include <algorithm>
#include <vector>

#include "store/blobs/options.hpp"
#include "store/blobs/protocol.hpp"
#include "store/replication/membership.hpp"
#include "store/storage/blob_store.hpp"

namespace tarn::blobs {

// The voters, and then the learners.
inline std::vector<NodeId> everyone_in(const replication::Membership& members) {
  std::vector<NodeId> nodes = members.voters;
  nodes.insert(nodes.end(), members.learners.begin(), members.learners.end());
  return nodes;
}

inline bool includes(const replication::Membership& members, NodeId node) {
  return std::ranges::count(members.voters, node) + std::ranges::count(members.learners, node) > 0;
}

// A replica is moved by adding the new one, and later removing the old.
inline bool is_changing(const replication::Membership& members) {
  return !members.learners.empty() || members.voters.size() > 3;
}

inline Duration time_for(std::uint64_t bytes, std::uint64_t bytes_per_second) {
  return Duration(bytes * std::nano::den / std::max<std::uint64_t>(bytes_per_second, 1));
}

struct Replica {
  NodeId self;
  net::Transport& transport;
  storage::BlobStore& store;
  MembersOf members_of;
  ServiceOptions options;

  Scheduler& scheduler() const { return transport.scheduler(); }

  std::vector<NodeId> peers_in(GroupId group) const;
  // kNotLeader unless this node is a member of the group.
  Status check_member(GroupId group) const;
  // Stores a blob of a group that this node holds, and gives the membership once it is durable.
  void keep(const BlobKey& key, Blob blob, Done<replication::Membership> done,
            Sequel sequel = Sequel::kNone) const;
  // The same for a copy that is to count towards an upload: see Copy.
  void keep_upload(const BlobKey& key, Blob blob, Done<replication::Membership> done,
                   Sequel sequel) const;
  bool holds(const BlobKey& key) const {
    return store.presence(key) == storage::BlobStore::Presence::kHeld;
  }
};

// For calls that carry a blob. The timeout frees their memory if a live peer's disk hangs.
inline constexpr net::CallOptions kBlobCall{.timeout = std::chrono::seconds(60)};

}  // namespace tarn::blobs
