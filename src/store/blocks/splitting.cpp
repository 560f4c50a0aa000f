// The entries by which a group gives its blocks to its children.
#include <algorithm>

#include "base/layout/layout.hpp"
#include "store/blocks/group_state.hpp"

namespace tarn::blocks {
namespace {

struct Inheritance {
  Versions::Saved current;
  std::vector<Versions::Old> superseded;
};

}  // namespace

Outcome GroupState::on(const Split& entry) {
  if (family_.is_retired()) return {};
  versions_.fill_all();
  const std::map<ArrayId, BlockNumber> ends = versions_.ends();
  const bool bears = !entry.members.voters.empty();
  const auto is_listed = [&](const auto& item) { return entry.arrays.contains(item.first); };
  if (!transactions_.prepared().empty() || (bears && !std::ranges::all_of(ends, is_listed)))
    return {{Code::kBusy, "a commit or a new array has got in the way of the split"}};

  family_.children = entry.children;
  while (!transactions_.writes().empty())
    transactions_.erase(transactions_.writes().begin()->first);
  if (!bears) return {};

  // An array with no layout is being removed. Its blocks stay here until it is dropped.
  std::map<ArrayId, layout::Layout> layouts;
  RangeSet dropped = dropped_;
  for (const auto& [array, end] : ends) {
    const auto given = entry.layouts.find(array);
    std::optional<catalog::LayoutSpec> spec;
    if (given != entry.layouts.end()) spec = layout::reaching(given->second, end - 1);
    if (given != entry.layouts.end() && !spec) spec = layout::reaching(given->second, 0);
    if (spec) layouts.emplace(array, *spec);
    if (!spec) dropped.add(number(array));
  }
  std::vector<Inheritance> parts(entry.children.count);
  const auto part_of = [&](BlockKey key) -> Inheritance* {
    const auto layout = layouts.find(key.array);
    if (layout == layouts.end() || key.block >= layout->second.block_count()) return nullptr;
    const GroupId child = layout->second.group_of(key.block);
    return entry.children.contains(child) ? &parts[number(child) - entry.children.first] : nullptr;
  };
  for (auto& block : versions_.save()) {
    if (Inheritance* part = part_of(std::get<BlockKey>(block)))
      part->current.push_back(std::move(block));
  }
  for (Versions::Old& old : versions_.save_superseded([](auto...) { return true; })) {
    if (Inheritance* part = part_of(old.key)) part->superseded.push_back(std::move(old));
  }
  Clones clones = versions_.clones();
  for (const auto& [array, layout] : layouts) versions_.drop(array);
  versions_.restore(std::move(clones));

  for (const auto& [array, holder] : locks_.holders()) family_.bequeathed_locks.insert(holder);
  for (std::uint32_t k = 0; k < entry.children.count; ++k) {
    NoReferences none;
    GroupState child(none, 0);
    std::vector<BlobId> blobs;
    child.versions_.restore(parts[k].current, parts[k].superseded, blobs);
    child.versions_.restore(versions_.clones());
    child.locks_ = locks_;
    child.dropped_ = dropped;
    child.eras_ = eras_;
    child.receipts_ = receipts_;
    child.doubts_ = doubts_;
    child.doubts_.retirement = {};
    child.heirs_ = heirs_;
    child.family_.forebears = family_.forebears;
    child.family_.forebears[entry.group] = applied_;
    family_.births.push_back({GroupId{entry.children.first + k}, eras_.place_of(applied_),
                              entry.members, child.save([](auto...) { return true; })});
  }
  return {};
}

Result<replication::Birth> GroupState::birth_by(LogIndex place, const Split& entry) const {
  NoReferences none;
  GroupState copy(none, 0);
  TARN_CHECK(copy.restore(place, save()).ok());
  copy.family_ = {family_.forebears};
  for (const auto& [id, prepared] : transactions_.prepared()) copy.transactions_.erase(id);
  const Outcome split = copy.apply(place + 1, entry);
  if (!split.status.ok()) return split.status;
  return copy.family_.births.front();
}

Outcome GroupState::on(EndSplit /*entry*/) {
  for (replication::Birth& birth : family_.births) birth.state = {};
  if (!family_.births.empty() || !family_.is_retired()) return {};
  for (const auto& [array, end] : versions_.ends()) versions_.drop(array);
  return {};
}

}  // namespace tarn::blocks
