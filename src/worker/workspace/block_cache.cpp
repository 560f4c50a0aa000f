#include "worker/workspace/block_cache.hpp"

#include "base/await.hpp"
#include "history/use.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kCapacityWithoutLimit = std::size_t{4} << 30;
// More than an entry takes, so that entries alone never fill the memory.
constexpr std::size_t kEntryOverheadBytes = 2048;

// Unwritten blocks all share one run of zeros.
std::size_t bytes_held_by(const Page& contents) {
  return kEntryOverheadBytes + (contents == Page::zeros(0) ? 0 : contents.size());
}

Status decode(const OpenArray& array, const blocks::BlockContents& stored,
              const BlockMemory& block) {
  const blocks::Patch& patch = stored.patch;
  if (stored.encoded.empty()) {
    std::ranges::fill(block.bytes(), std::byte{0});
  } else if (Status status = codec::decode(array.shape, stored.encoded.bytes(), block.bytes());
             !status.ok()) {
    return status;
  }
  for (std::size_t k = 0; k < patch.offsets.size(); ++k) {
    if (k >= patch.values.size() || patch.offsets[k] >= array.shape.elements())
      return fault(Code::kCorrupt, "a block of \"{}\" has a patch that does not fit it",
                   array.spec.name);
    array.store(block.data(), patch.offsets[k], patch.values[k]);
  }
  return {};
}

}  // namespace

std::size_t BlockCache::capacity_bytes() const {
  return memory_bytes_ == 0 ? kCapacityWithoutLimit : pager_.allowance();
}

Result<Buffer> BlockCache::read(const OpenArray& array, BlockNumber block, LogIndex at) {
  const std::size_t size = array.shape.bytes();
  if (at == 0) return zero_block(size);  // Nothing in the group had been written.
  const Key key{array.spec.id, block};
  std::optional<Version> known = find(key);
  const Buffer held = known ? known->contents.hold_without_disk() : Buffer();
  if (!held.empty() && known->current_at == at) return held;

  const auto wanted = held.empty() ? blocks::BlockWanted{block}
                                   : blocks::BlockWanted{block, known->stamp, known->losses};
  std::optional<history::Waiting> waiting(history::Use::kStore);
  const auto stored = await<std::vector<blocks::BlockContents>>(
      loop_, [&](auto done) { store_.read_in(array.layout, at, array.spec.id, wanted, done); });
  waiting.reset();
  if (!stored.ok()) return stored.status();
  const blocks::BlockContents& contents = stored->front();
  last_losses_ = contents.losses;
  if (contents.is_held_by(wanted)) {
    keep(key, {contents.stamp, contents.losses, at, known->contents});
    return held;
  }
  if (contents.encoded.empty() && contents.patch.offsets.empty()) {
    keep(key, {contents.stamp, contents.losses, at, Page::zeros(size)});
    return zero_block(size);
  }
  if (Status status = pager_.make_room(size); !status.ok()) return status;
  const Pager::Fresh fresh = pager_.allocate(array.shape);
  if (Status status = decode(array, contents, fresh.memory); !status.ok()) return status;
  if (contents.patch.offsets.empty()) fresh.page.note_blob(contents.encoded);
  keep(key, {contents.stamp, contents.losses, at, fresh.page.loose()});
  return fresh.memory.freeze();
}

Buffer BlockCache::read_at_once(const OpenArray& array, BlockNumber block, LogIndex at) {
  if (at == 0) return zero_block(array.shape.bytes());
  const std::optional<Version> known = find({array.spec.id, block});
  return known && known->current_at == at ? known->contents.hold_at_once() : Buffer();
}

void BlockCache::remember(ArrayId array, BlockNumber block, const blocks::Stamp& stamp,
                          const Page& contents) {
  // Otherwise its entry would displace one that is of use.
  if (!contents.has_blob() && contents.hold_at_once().empty()) return;
  // The contents may rest on the version that they replace.
  const std::optional<Version> old = find({array, block});
  keep({array, block},
       {stamp, old ? old->losses : last_losses_.load(), std::nullopt, contents.loose()});
}

Page BlockCache::page_of(ArrayId array, BlockNumber block) {
  const std::lock_guard lock(mutex_);
  const auto found = versions_.find({array, block});
  return found == versions_.end() ? Page() : found->second->second.contents;
}

void BlockCache::forget(ArrayId array, BlockNumber block) {
  const std::lock_guard lock(mutex_);
  if (const auto found = versions_.find({array, block}); found != versions_.end())
    drop(found->second);
}

std::optional<BlockCache::Version> BlockCache::find(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = versions_.find(key);
  if (found == versions_.end()) return std::nullopt;
  order_.splice(order_.begin(), order_, found->second);
  return found->second->second;
}

void BlockCache::keep(const Key& key, Version version) {
  const std::lock_guard lock(mutex_);
  if (const auto found = versions_.find(key); found != versions_.end()) drop(found->second);
  bytes_ += version.bytes = bytes_held_by(version.contents);
  versions_[key] = order_.emplace(order_.begin(), key, std::move(version));
  for (std::size_t left = order_.size(); left > 1 && bytes_ > capacity_bytes(); --left) {
    const auto oldest = std::prev(order_.end());
    if (memory_bytes_ == 0 || !oldest->second.contents.has_blob()) {
      drop(oldest);
      continue;
    }
    // The pager has chosen to keep it through scans, and answers for its memory.
    bytes_ -= std::exchange(oldest->second.bytes, kEntryOverheadBytes) - kEntryOverheadBytes;
    order_.splice(order_.begin(), order_, oldest);
  }
}

void BlockCache::drop(Order::iterator entry) {
  bytes_ -= entry->second.bytes;
  versions_.erase(entry->first);
  order_.erase(entry);
}

}  // namespace tarn::workspace
