#include "store/catalog/freezer.hpp"

#include "store/blocks/backups.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {

void Freezer::prepare_for(const entry::Apply& entry, const Then& then) {
  const State& state = replica_.state();
  if (!replica_.leading() || !state.outcomes().is_open(entry.change.call)) return then({});
  freeze(state.directory().coordinates_used_by(entry.change.edit, entry.user), then);
}

void Freezer::tidy() {
  const std::vector<const ArrayInfo*> used = replica_.state().directory().coordinates_in_use();
  const std::set<ArrayId> before = std::exchange(frozen_, {});
  for (const ArrayInfo* array : used)
    if (before.contains(array->id)) frozen_.insert(array->id);
  freeze(used, [](const Status&) {});
}

void Freezer::freeze(const std::vector<const ArrayInfo*>& coordinates, const Then& then) {
  const ClusterMap& map = replica_.state().map();
  const std::uint64_t changes = replica_.state().directory().changes_of_doubt();
  if (std::exchange(as_of_, changes) != changes) frozen_.clear();
  std::set<ArrayId> arrays;
  std::map<GroupId, std::vector<ArrayId>> by_group;
  for (const ArrayInfo* array : coordinates) {
    if (frozen_.contains(array->id) || !arrays.insert(array->id).second) continue;
    for (const GroupId group : possible_groups(map, array->layout, map.last_tier()))
      by_group[group].push_back(array->id);
  }
  if (by_group.empty()) return then({});
  std::vector<std::pair<GroupId, net::Request>> requests;
  requests.reserve(by_group.size());
  for (const auto& [group, ids] : by_group)
    requests.emplace_back(group, net::request({}, blocks::Freeze{group, ids}));
  const auto one_done = gather(requests.size(), [=, this](const Status& status) {
    if (!status.ok()) return then({Code::kBusy, status.message});
    if (changes == as_of_) frozen_.insert(arrays.begin(), arrays.end());
    then({});
  });
  router_.call_each(std::move(requests), [one_done](std::size_t, const Result<Buffer>& reply) {
    one_done(reply.status());
  });
}

}  // namespace tarn::catalog
