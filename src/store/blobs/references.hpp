// Compares the blobs that each group's state refers to with those in the store.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <vector>

#include "store/storage/blob_store.hpp"

namespace tarn::blobs {

class References {
 public:
  // `on_missing` is told, on the spot, of each blob that becomes missing.
  References(const storage::BlobStore& store, storage::BlobStore::Observer on_missing)
      : store_(store), on_missing_(std::move(on_missing)) {}

  void add(const storage::BlobKey& key);
  void remove(const storage::BlobKey& key);
  void replace(GroupId group, const std::vector<BlobId>& ids);
  // Forgets the group's references and adoptions.
  void clear(GroupId group);
  // Call it whenever the blob's presence in the store changes.
  void review(const storage::BlobKey& key);

  // An adopted blob counts as missing, with or without a reference, until it is held or disowned.
  void adopt(const storage::BlobKey& key);
  void disown(const storage::BlobKey& key);

  // Peers have said that they lack it too. That is remembered for as long as it is missing.
  void note_gone(const storage::BlobKey& key);
  bool is_gone(const storage::BlobKey& key) const { return find(key.group).gone.contains(key.id); }

  // A missing blob is *owed* if it is damaged, or has been named here: the replica is then known to
  // have lost it, and is not merely behind.
  void owe(const storage::BlobKey& key);
  std::uint64_t count_owed(GroupId group) const { return find(group).owed.size(); }

  bool is_referenced(const storage::BlobKey& key) const;
  std::uint32_t count(const storage::BlobKey& key) const {
    return is_referenced(key) ? find(key.group).counts.at(key.id) : 0;
  }
  bool is_missing(const storage::BlobKey& key) const;
  std::uint64_t count_missing(GroupId group) const;
  std::vector<BlobId> unreferenced(GroupId group) const;
  // The calls that made those, and the first so many of one call's.
  std::vector<CallId> unreferenced_calls(GroupId group) const;
  std::vector<BlobId> unreferenced_of(GroupId group, const CallId& call, std::size_t most) const;
  std::vector<GroupId> groups() const;

 private:
  struct Group {
    absl::btree_map<BlobId, std::uint32_t> counts;
    absl::btree_set<BlobId> adopted;
    absl::btree_set<BlobId> missing;
    absl::btree_set<BlobId> owed;
    absl::btree_set<BlobId> gone;
    absl::btree_set<BlobId> unreferenced;
  };

  const Group& find(GroupId group) const;

  const storage::BlobStore& store_;
  storage::BlobStore::Observer on_missing_;
  std::map<GroupId, Group> groups_;
};

}  // namespace tarn::blobs
