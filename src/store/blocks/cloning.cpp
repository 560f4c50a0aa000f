// The entries by which arrays share blocks or hand them on, and what they do to the versions.
#include <algorithm>
#include <limits>

#include "store/blocks/group_state.hpp"

namespace tarn::blocks {
namespace {

// So many patched elements take as long to copy as a block's header.
constexpr std::uint64_t kCellsLikeABlock = 8;

Outcome clone_is_void() {
  return {{Code::kConflict, "the array changed as it was being copied. Nothing was copied"}};
}

}  // namespace

Outcome GroupState::on(const BeginClones& entry) {
  std::map<ArrayId, Original> fresh = entry.clones;
  std::erase_if(fresh, [this](const auto& item) {
    return versions_.clones().is_frozen.contains(item.first);
  });
  for (const auto& [clone, original] : fresh) {
    for (const ArrayId array : {clone, original.array}) {
      if (Status usable = check_usable(array); !usable.ok()) return {usable};
    }
    if (is_lost(entry.since) || versions_.last_changed(original.array) > entry.since)
      return clone_is_void();
    Footprint whole;
    whole.reads[clone].add(0, std::numeric_limits<BlockNumber>::max());
    if (versions_.last_changed(clone) > 0 || transactions_.hold_any_of(whole) ||
        fresh.contains(original.array) || versions_.clones().unfilled.contains(original.array))
      return {{Code::kInvalid, "a clone must be unwritten, and its original whole"}};
  }
  for (const auto& [clone, original] : fresh) {
    versions_.begin_clone(clone, original, applied_);
    receipts_.copy(original.array, clone);
  }
  return {};
}

Outcome GroupState::on(const FillClones& entry) {
  std::uint64_t budget = entry.blocks;
  for (const ArrayId clone : entry.clones) {
    if (!versions_.clones().is_frozen.contains(clone)) return clone_is_void();
    if (!versions_.fill(clone, budget)) return {};
    versions_.note_whole(clone, applied_);
  }
  return {{}, 1};
}

// The group may have lost the entries that filled or froze them.
void GroupState::restore_clones(const Doubts& entry) {
  for (const auto& [clone, filling] : std::map(versions_.clones().unfilled)) {
    std::uint64_t budget = std::numeric_limits<std::uint64_t>::max();
    if (entry.arrays.contains(number(clone)) && versions_.fill(clone, budget))
      versions_.note_whole(clone, applied_);
  }
  for (const ArrayId tag : entry.tags.arrays)
    if (!is_dropped(tag)) versions_.freeze(tag);
}

Status GroupState::check_writable(ArrayId array) const {
  const Clones& clones = versions_.clones();
  const auto clone = clones.is_frozen.find(array);
  if (clone == clones.is_frozen.end()) return {};
  if (clone->second) {
    return {Code::kDenied,
            "the array is a tag, which can never change. Nothing was written; `tarn cp` makes a "
            "copy that can"};
  }
  return clones.unfilled.contains(array) ? Status{Code::kInvalid, "the copy is not finished"}
                                         : Status{};
}

void Versions::begin_clone(ArrayId clone, const Original& original, LogIndex index) {
  clones_.is_frozen[clone] = original.freezes;
  if (arrays_.contains(original.array)) clones_.unfilled[clone] = {original.array, index};
}

bool Versions::fill(ArrayId clone, std::uint64_t& budget) {
  const auto unfilled = clones_.unfilled.find(clone);
  if (unfilled == clones_.unfilled.end()) return true;
  Filling& filling = unfilled->second;
  const auto& blocks = arrays_.at(filling.original).blocks;
  for (auto item = blocks.lower_bound(filling.next); item != blocks.end(); ++item) {
    const auto& [number, block] = *item;
    filling.next = number;
    if (budget == 0) return false;
    share({clone, number}, block, filling.as_of);
    budget -= std::min(budget, 1 + block.patch.elements() / kCellsLikeABlock);
  }
  clones_.unfilled.erase(unfilled);
  return true;
}

void Versions::fill_all(std::optional<ArrayId> original) {
  for (const auto& [clone, filling] : std::map(clones_.unfilled)) {
    std::uint64_t budget = std::numeric_limits<std::uint64_t>::max();
    if (!original || filling.original == *original) fill(clone, budget);
  }
}

void Versions::share_before_change(BlockKey key, const Block& block) {
  for (const auto& [clone, filling] : clones_.unfilled) {
    if (filling.original == key.array && key.block >= filling.next)
      share({clone, key.block}, block, filling.as_of);
  }
}

// A block that has changed since was shared just before that, or else was unwritten.
void Versions::share(BlockKey key, const Block& block, LogIndex as_of) {
  if (block.changed > as_of) return;
  Array& array = arrays_[key.array];
  Block& twin = array.blocks.try_emplace(array.blocks.end(), key.block)->second;
  twin = {{block.shape, block.stamp, std::nullopt, as_of, as_of},
          PatchLog(block.patch.written_after(0))};
  set_blob(twin, block.blob);
  count_patch(key, twin);
  array.by_change.emplace_hint(array.by_change.end(), as_of, key.block);
}

LogIndex Versions::whole_at(ArrayId array) const {
  const auto found = clones_.whole_at.find(array);
  return found == clones_.whole_at.end() ? 0 : found->second;
}

void Versions::hand_on(ArrayId array, ArrayId heir) {
  fill_all(array);
  if (const auto clone = clones_.is_frozen.find(array); clone != clones_.is_frozen.end())
    clones_.is_frozen[heir] = clone->second;
  auto blocks = arrays_.extract(array);
  if (blocks.empty()) return;
  blocks.key() = heir;
  arrays_.insert(std::move(blocks));
  std::vector<std::pair<std::size_t, BlockKey>> patched;
  std::ranges::copy_if(by_fullness_, std::back_inserter(patched),
                       [array](const auto& item) { return item.second.array == array; });
  for (const auto& item : patched) {
    by_fullness_.erase(item);
    by_fullness_.emplace(item.first, BlockKey{heir, item.second.block});
  }
}

}  // namespace tarn::blocks
