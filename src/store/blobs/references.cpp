#include "store/blobs/references.hpp"

#include "store/blobs/protocol.hpp"

namespace tarn::blobs {

using storage::BlobKey;
using Presence = storage::BlobStore::Presence;

void References::add(const BlobKey& key) {
  if (is_given_up(key.id)) return;
  if (++groups_[key.group].counts[key.id] == 1) review(key);
}

void References::remove(const BlobKey& key) {
  if (!is_referenced(key)) return;
  auto& counts = groups_[key.group].counts;
  if (--counts[key.id] > 0) return;
  counts.erase(key.id);
  review(key);
}

void References::replace(GroupId group, const std::vector<BlobId>& ids) {
  absl::btree_map<BlobId, std::uint32_t> former;
  if (groups_.contains(group)) former.swap(groups_[group].counts);
  for (const BlobId& id : ids) add({group, id});
  for (const auto& [id, count] : former) review({group, id});
}

void References::clear(GroupId group) {
  const absl::btree_set<BlobId> adopted = find(group).adopted;
  for (const BlobId& id : adopted) disown({group, id});
  replace(group, {});
}

void References::review(const BlobKey& key) {
  Group& group = groups_[key.group];
  const Presence presence = store_.presence(key);
  const bool referenced = group.counts.contains(key.id);
  if (presence == Presence::kHeld) group.adopted.erase(key.id);

  if (presence != Presence::kAbsent && !referenced) {
    group.unreferenced.insert(key.id);
  } else {
    group.unreferenced.erase(key.id);
  }

  if (presence != Presence::kHeld && (referenced || group.adopted.contains(key.id))) {
    if (presence == Presence::kDamaged) group.owed.insert(key.id);
    if (group.missing.insert(key.id).second) on_missing_(key);
  } else {
    group.missing.erase(key.id);
    group.owed.erase(key.id);
    group.gone.erase(key.id);
  }

  if (group.counts.empty() && group.missing.empty() && group.unreferenced.empty())
    groups_.erase(key.group);
}

void References::adopt(const BlobKey& key) {
  groups_[key.group].adopted.insert(key.id);
  review(key);
}

void References::disown(const BlobKey& key) {
  groups_[key.group].adopted.erase(key.id);
  review(key);
}

void References::note_gone(const BlobKey& key) {
  if (is_missing(key)) groups_[key.group].gone.insert(key.id);
}

void References::owe(const BlobKey& key) {
  if (is_missing(key)) groups_[key.group].owed.insert(key.id);
}

const References::Group& References::find(GroupId group) const {
  static const Group kEmpty;
  const auto found = groups_.find(group);
  return found == groups_.end() ? kEmpty : found->second;
}

bool References::is_referenced(const BlobKey& key) const {
  return find(key.group).counts.contains(key.id);
}

bool References::is_missing(const BlobKey& key) const {
  return find(key.group).missing.contains(key.id);
}

std::uint64_t References::count_missing(GroupId group) const { return find(group).missing.size(); }

std::vector<BlobId> References::unreferenced(GroupId group) const {
  const auto& ids = find(group).unreferenced;
  return {ids.begin(), ids.end()};
}

std::vector<CallId> References::unreferenced_calls(GroupId group) const {
  const auto& ids = find(group).unreferenced;
  std::vector<CallId> calls;
  for (auto id = ids.begin(); id != ids.end(); id = ids.upper_bound({id->call, UINT64_MAX}))
    calls.push_back(id->call);
  return calls;
}

std::vector<BlobId> References::unreferenced_of(GroupId group, const CallId& call,
                                                std::size_t most) const {
  const auto& ids = find(group).unreferenced;
  std::vector<BlobId> found;
  for (auto id = ids.lower_bound({call, 0});
       id != ids.end() && id->call == call && found.size() < most; ++id)
    found.push_back(*id);
  return found;
}

std::vector<GroupId> References::groups() const {
  std::vector<GroupId> ids;
  ids.reserve(groups_.size());
  for (const auto& [id, group] : groups_) ids.push_back(id);
  return ids;
}

}  // namespace tarn::blobs
