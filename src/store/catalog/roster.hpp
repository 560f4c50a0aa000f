// The cluster map and the rules for changing it: one part of the catalog's replicated state.
#pragma once

#include <map>
#include <vector>

#include "store/catalog/protocol.hpp"

namespace tarn::catalog {

using Moves = std::map<GroupId, std::vector<NodeId>>;

// kNotFound unless `user` has been issued a key.
Status check_user_exists(const ClusterMap& map, const std::string& user);

// Every change raises the map's version. A leaving member is removed once it holds nothing.
class Roster {
 public:
  // The version is 0 until the cluster is founded.
  const ClusterMap& map() const { return map_; }

  // Only the first has an effect.
  void found(const ClusterMap& first);

  // kInvalid, kExists or kNotFound, with nothing changed.
  Status change(const ChangeMembers& change);

  // kNotFound or kLimit, with nothing changed.
  Status change(const ChangeUser& change);
  // Makes nodes forget the rights that they have cached.
  void note_unsharing() { map_.unshared_at = ++map_.version; }

  // Starts or redirects moves, unless the map has changed since `version`.
  void start(std::uint64_t version, const Moves& moves);
  // Ends the group's move, if it is still to `replicas`.
  void finish(GroupId group, const std::vector<NodeId>& replicas);

  TARN_FIELDS(map_, highest_id_)

 private:
  Status check(const ChangeMembers& change) const;
  void publish();

  ClusterMap map_;
  NodeId highest_id_{};
};

}  // namespace tarn::catalog
