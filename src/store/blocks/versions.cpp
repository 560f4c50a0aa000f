#include "store/blocks/versions.hpp"

#include <algorithm>
#include <limits>

#include "store/blobs/protocol.hpp"

namespace tarn::blocks {
namespace {

// The fullness of a patch that is due for folding.
constexpr std::size_t kFull = 1024;
constexpr std::size_t kBlockToPatchRatio = 32;
constexpr std::size_t kVersionsPerSlice = 1024;
constexpr std::size_t kMostWriters = 32;

bool is_among(std::span<const CallId> calls, const CallId& call) {
  return std::find(calls.begin(), calls.end(), call) != calls.end();
}

}  // namespace

void Versions::replace(BlockKey key, const codec::BlockShape& shape, const BlobId& blob,
                       const Change& change) {
  Block& block = begin_change(key, change);
  discount_patch(key, block);
  block.shape = shape;
  block.rests_on = 0;
  block.patch = {};
  set_blob(block, blob);
}

void Versions::patch(BlockKey key, const codec::BlockShape& shape, const Patch& patch,
                     const Change& change) {
  Block& block = begin_change(key, change);
  discount_patch(key, block);
  if (!block.blob) block.shape = shape;
  for (std::size_t i = 0; i < patch.offsets.size(); ++i) {
    block.patch.write({patch.offsets[i], patch.values[i], change.index});
  }
  count_patch(key, block);
}

void Versions::Array::note_writer(const Change& change) {
  const LogIndex last = by_change.empty() ? 0 : by_change.rbegin()->first;
  if (last > (writers.empty() ? 0 : writers.back().second)) writers = {{0, last}};
  std::erase_if(writers, [&](const auto& one) { return one.first == change.stamp.session; });
  writers.emplace_back(change.stamp.session, change.index);
  if (writers.size() > kMostWriters) writers.erase(writers.begin())->first = 0;
}

Versions::Block& Versions::begin_change(BlockKey key, const Change& change) {
  Array& array = arrays_[key.array];
  Block& block = array.blocks[key.block];
  if (block.changed == change.index) return block;

  array.note_writer(change);
  if (block.first_written == 0) {
    block.first_written = change.index;
  } else {
    share_before_change(key, block);
    if (block.blob) references_.reference(*block.blob);
    superseded_[{key, block.changed}] = {block.version(), change.index};
    array.by_change.erase({block.changed, key.block});
  }
  if (!is_among(change.own, block.stamp)) block.rests_on = block.changed;
  block.changed = change.index;
  block.stamp = change.stamp;
  array.by_change.emplace(change.index, key.block);
  return block;
}

void Versions::set_blob(Block& block, const std::optional<BlobId>& blob) {
  if (blob) references_.reference(*blob);
  if (block.blob) references_.release(*block.blob);
  block.blob = blob;
}

void Versions::fold(const Fold& fold, LogIndex index) {
  const BlockKey key{fold.array, fold.block};
  const Block* found = find(key);
  if (found == nullptr || found->blob != fold.base) return;
  Block& block = fold.effect.changes ? begin_change(key, {index, fold.folded.call})
                                     : arrays_[key.array].blocks[key.block];
  discount_patch(key, block);
  block.patch = PatchLog(block.patch.written_after(fold.through));
  count_patch(key, block);
  set_blob(block, fold.folded);
}

void Versions::drop(ArrayId array) {
  fill_all(array);
  clones_.is_frozen.erase(array);
  clones_.unfilled.erase(array);
  clones_.whole_at.erase(array);
  for (auto& [number, block] : arrays_[array].blocks) {
    discount_patch({array, number}, block);
    set_blob(block, std::nullopt);
  }
  arrays_.erase(array);
  collect(std::numeric_limits<LogIndex>::max(),
          [array](ArrayId other, LogIndex, LogIndex) { return other != array; });
}

void Versions::collect(LogIndex horizon, const Wanted& wanted, const IsGone& is_gone) {
  next_to_collect_ = {};
  while (collect_slice(horizon, wanted, is_gone)) {
  }
}

bool Versions::collect_slice(LogIndex horizon, const Wanted& wanted, const IsGone& is_gone) {
  // Neighbours were mostly written and replaced together, so one answer serves them all.
  std::optional<std::tuple<ArrayId, LogIndex, LogIndex>> asked;
  bool is_wanted = false;
  auto item = superseded_.lower_bound(next_to_collect_);
  for (std::size_t seen = 0; item != superseded_.end() && seen < kVersionsPerSlice; ++seen) {
    const auto& [version, until] = item->second;
    const std::tuple span(item->first.first.array, version.since, until);
    if (until <= horizon && std::exchange(asked, span) != span)
      is_wanted = std::apply(wanted, span);
    if (until > horizon || (is_wanted && !(version.blob && is_gone && is_gone(*version.blob)))) {
      ++item;
      continue;
    }
    if (version.blob) references_.release(*version.blob);
    item = superseded_.erase(item);
  }
  next_to_collect_ = item != superseded_.end() ? item->first : decltype(next_to_collect_){};
  return item != superseded_.end();
}

const Versions::Block* Versions::find(BlockKey key) const {
  const auto array = arrays_.find(key.array);
  if (array == arrays_.end()) return nullptr;
  const auto block = array->second.blocks.find(key.block);
  return block == array->second.blocks.end() ? nullptr : &block->second;
}

std::variant<Bits, BlobId> Versions::element(BlockKey key, std::uint32_t offset) const {
  const Block* block = find(key);
  if (block == nullptr) return Bits{0};
  if (const auto patched = block->patch.find(offset)) return *patched;
  if (block->blob) return *block->blob;
  return Bits{0};
}

Version Versions::current(BlockKey key) const {
  const Block* block = find(key);
  return block == nullptr ? Version{} : block->version();
}

std::optional<Version> Versions::at(BlockKey key, LogIndex index) const {
  const Block* block = find(key);
  if (block == nullptr || index < block->first_written) return Version{};
  if (index >= block->changed) return block->version();
  auto old = superseded_.upper_bound({key, index});
  if (old == superseded_.begin()) return std::nullopt;
  --old;
  if (old->first.first != key || old->second.until <= index) return std::nullopt;
  return old->second.version;
}

LogIndex Versions::last_changed(ArrayId array, std::span<const CallId> ignored) const {
  const auto found = arrays_.find(array);
  if (found == arrays_.end()) return 0;
  const Array& held = found->second;
  const auto last = std::find_if(held.by_change.rbegin(), held.by_change.rend(), [&](auto change) {
    return !is_among(ignored, held.blocks.at(change.second).stamp);
  });
  return last == held.by_change.rend() ? 0 : last->first;
}

bool Versions::holds(const Claim& claim) const {
  for (const auto& [id, claimed] : claim.blocks) {
    const auto array = arrays_.find(id);
    if (array == arrays_.end()) continue;
    const auto& [blocks, by_change, writers] = array->second;
    const auto first =
        by_change.upper_bound({claim.since, std::numeric_limits<BlockNumber>::max()});
    for (auto change = first; change != by_change.end(); ++change) {
      const BlockNumber number = change->second;
      if (!claimed.contains(number)) continue;
      const Block& block = blocks.at(number);
      if (!is_among(claim.own, block.stamp) || block.rests_on > claim.since) return false;
    }
  }
  return true;
}

bool Versions::are_only_writers(std::span<const std::uint64_t> sessions, const Claim& claim) const {
  const auto is_harmless = [&](const auto& writer) {
    return writer.second <= claim.since || std::ranges::count(sessions, writer.first) > 0;
  };
  return std::ranges::all_of(claim.blocks, [&](const auto& claimed) {
    const LogIndex last = last_changed(claimed.first);
    if (last <= claim.since) return true;
    const auto& writers = arrays_.at(claimed.first).writers;
    return !writers.empty() && writers.back().second == last &&
           std::ranges::all_of(writers, is_harmless);
  });
}

std::size_t Versions::fullness(const Block& block) const {
  const std::size_t due =
      std::max({std::size_t{1}, fold_after_, block.shape.elements() / kBlockToPatchRatio});
  return block.patch.elements() * kFull / due;
}

void Versions::count_patch(BlockKey key, const Block& block) {
  if (block.patch.elements() == 0) return;
  patched_elements_ += block.patch.elements();
  by_fullness_.emplace(fullness(block), key);
}

void Versions::discount_patch(BlockKey key, const Block& block) {
  if (block.patch.elements() == 0) return;
  patched_elements_ -= block.patch.elements();
  by_fullness_.erase(std::pair(fullness(block), key));
}

std::vector<BlockKey> Versions::to_fold(std::size_t count, std::size_t patch_budget) const {
  const std::size_t least = patched_elements_ > patch_budget ? 0 : kFull;
  std::vector<BlockKey> keys;
  for (const auto& [how_full, key] : by_fullness_) {
    if (keys.size() == count || how_full < least) break;
    const std::optional<BlobId> blob = current(key).blob;
    if (!blob || !blobs::is_given_up(*blob)) keys.push_back(key);
  }
  return keys;
}

std::vector<std::pair<BlobId, BlockKey>> Versions::current_blobs() const {
  std::vector<std::pair<BlobId, BlockKey>> found;
  for (const auto& [id, array] : arrays_) {
    for (const auto& [number, block] : array.blocks) {
      if (block.blob) found.emplace_back(*block.blob, BlockKey{id, number});
    }
  }
  return found;
}

absl::btree_map<BlobId, std::vector<ArrayId>> Versions::blobs_of(
    const std::set<ArrayId>& arrays) const {
  absl::btree_map<BlobId, std::vector<ArrayId>> found;
  for (const auto& [id, array] : arrays_) {
    if (!arrays.contains(id)) continue;
    for (const auto& [number, block] : array.blocks)
      if (block.blob) found[*block.blob].push_back(id);
  }
  return found;
}

std::vector<BlockNumber> Versions::written_from(BlockKey first, std::size_t count) const {
  std::vector<BlockNumber> found;
  const auto array = arrays_.find(first.array);
  if (array == arrays_.end()) return found;
  const auto& blocks = array->second.blocks;
  for (auto at = blocks.lower_bound(first.block); at != blocks.end() && found.size() < count; ++at)
    found.push_back(at->first);
  return found;
}

std::map<ArrayId, BlockNumber> Versions::ends() const {
  std::map<ArrayId, BlockNumber> found;
  for (const auto& [id, array] : arrays_) {
    if (!array.blocks.empty()) found[id] = array.blocks.rbegin()->first + 1;
  }
  return found;
}

Versions::Saved Versions::save() const {
  Saved saved;
  for (const auto& [id, array] : arrays_) {
    for (const auto& [number, block] : array.blocks) {
      const Header& header = block;
      saved.emplace_back(BlockKey{id, number}, header, block.patch.written_after(0));
    }
  }
  return saved;
}

std::vector<Versions::Old> Versions::save_superseded(const Wanted& wanted) const {
  std::vector<Old> saved;
  for (const auto& [place, superseded] : superseded_) {
    const auto& [version, until] = superseded;
    if (!wanted(place.first.array, version.since, until)) continue;
    const std::span<const Cell> cells = version.patch.cells();
    saved.push_back({place.first, version.since, until, version.stamp, version.shape, version.blob,
                     std::vector(cells.begin(), cells.end())});
  }
  return saved;
}

void Versions::restore(const Saved& saved, const std::vector<Old>& superseded,
                       std::vector<BlobId>& blobs) {
  arrays_.clear();
  superseded_.clear();
  by_fullness_.clear();
  patched_elements_ = 0;
  for (const auto& [key, header, cells] : saved) {
    Array& array = arrays_[key.array];
    const Block& block = array.blocks[key.block] = {header, PatchLog(cells)};
    array.by_change.emplace(block.changed, key.block);
    count_patch(key, block);
    if (block.blob) blobs.push_back(*block.blob);
  }
  for (const Old& old : superseded) {
    if (old.until == 0) continue;
    superseded_[{old.key, old.since}] = {old.version(), old.until};
    if (old.blob) blobs.push_back(*old.blob);
  }
}

}  // namespace tarn::blocks
