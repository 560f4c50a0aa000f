#include "store/blobs/replica.hpp"

namespace tarn::blobs {

std::vector<NodeId> Replica::peers_in(GroupId group) const {
  std::vector<NodeId> nodes = everyone_in(members_of(group));
  std::erase(nodes, self);
  return nodes;
}

Status Replica::check_member(GroupId group) const {
  if (includes(members_of(group), self)) return {};
  return fault(Code::kNotLeader, "node{} is not a replica of group {}", number(self),
               number(group));
}

void Replica::keep(const BlobKey& key, Blob blob, Done<replication::Membership> done,
                   Sequel sequel) const {
  if (Status status = check_member(key.group); !status.ok())
    return scheduler().post([status, done = std::move(done)] { done(status); });
  store.put(
      key, std::move(blob),
      [this, key, done = std::move(done)](const Result<Nothing>& stored) {
        if (!stored.ok()) return done(stored.status());
        const replication::Membership members = members_of(key.group);
        if (includes(members, self)) return done(members);
        if (members.voters.empty()) store.erase(key);  // The group was dropped meanwhile.
        done(check_member(key.group));
      },
      sequel);
}

void Replica::keep_upload(const BlobKey& key, Blob blob, Done<replication::Membership> done,
                          Sequel sequel) const {
  keep(
      key, std::move(blob),
      [this, key, done = std::move(done)](const Result<replication::Membership>& members) {
        if (!members.ok() || options.caught_up(key.group)) return done(members);
        done(fault(Code::kBusy, "it has not caught up with group {}", number(key.group)));
      },
      sequel);
}

}  // namespace tarn::blobs
