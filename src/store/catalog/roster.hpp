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

  // From now on, users' numbers and keys' generations depend on `salt`.
  void renumber(std::uint64_t salt) { tenure_.salt = salt; }
  // Takes back what `newest` remembers and the catalog has lost, and passes every lost version.
  void resume(std::uint64_t epoch, const ClusterMap& newest);
  // Passes this version, if the map has not reached it.
  void outrun(std::uint64_t version);
  std::uint64_t epoch() const { return tenure_.epoch; }

  // kInvalid, kExists or kNotFound, with nothing changed.
  Status change(const ChangeMembers& change);

  // kNotFound or kLimit, with nothing changed.
  Status change(const ChangeUser& change);
  // These pass over the users that it has.
  Status check_room_for(const std::map<std::string, User>& users) const;
  void add_without_keys(const std::map<std::string, User>& users);
  void revoke_all_keys();
  // Makes nodes forget the rights that they have cached.
  void note_unsharing() { map_.unshared_at = ++map_.version; }
  // Follows a change of the map in the same entry.
  void note_loss() { map_.last_loss.version = map_.version; }
  void begin_version() { ++map_.version; }

  // Starts or redirects moves, unless the map has changed since `version`.
  void start(std::uint64_t version, const Moves& moves);
  // Ends the group's move, if it is still to `replicas`.
  void finish(GroupId group, const std::vector<NodeId>& replicas);

  // Adds a tier, unless the map has changed since `version`. Each child has its parent's replicas.
  void split(std::uint64_t version, std::uint32_t children);
  void finish_split(GroupId group);

  TARN_FIELDS(map_, highest_id_, tenure_)

 private:
  struct Tenure {
    static constexpr std::uint32_t kSinceFormat = 4;

    std::uint64_t salt = 0;  // With 0, numbers and generations count up, as in older logs.
    std::uint64_t epoch = 0;
    TARN_FIELDS(salt, epoch)
  };

  UserNumber unused_number() const;
  std::uint32_t leap_from(std::uint32_t generation) const;
  Status check(const ChangeMembers& change) const;
  void publish();

  ClusterMap map_;
  NodeId highest_id_{};
  Tenure tenure_;
};

}  // namespace tarn::catalog
