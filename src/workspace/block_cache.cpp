#include "workspace/block_cache.hpp"

#include "base/await.hpp"
#include "workspace/memory.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kCapacityWithoutLimit = std::size_t{4} << 30;
constexpr std::size_t kEntryOverheadBytes = 256;

// Unwritten blocks all share one run of zeros.
std::size_t bytes_held_by(const Buffer& contents) {
  return kEntryOverheadBytes + (is_zero_block(contents) ? 0 : contents.size());
}

Result<Buffer> decode(const OpenArray& array, const blocks::BlockContents& stored) {
  const blocks::Patch& patch = stored.patch;
  if (stored.encoded.empty() && patch.offsets.empty()) return zero_block(array.shape.bytes());
  const BlockMemory block(array.shape.bytes());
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
  return block.freeze();
}

}  // namespace

Result<Buffer> BlockCache::read(const OpenArray& array, BlockNumber block, LogIndex at) {
  if (at == 0) return zero_block(array.shape.bytes());  // Nothing in the group had been written.
  const Key key{array.spec.id, block};
  std::optional<Version> held = find(key);
  if (held && held->current_at == at) return held->contents;

  const blocks::BlockWanted wanted{block, held ? std::optional(held->stamp) : std::nullopt};
  const auto stored = await<std::vector<blocks::BlockContents>>(loop_, [&](auto done) {
    store_.read(array.layout.group_of(block), at, array.spec.id, {wanted}, done);
  });
  if (!stored.ok()) return stored.status();
  const blocks::Stamp stamp = stored->front().stamp;
  Result<Buffer> contents = wanted.held == stamp ? held->contents : decode(array, stored->front());
  if (contents.ok()) keep(key, {stamp, at, *contents});
  return contents;
}

void BlockCache::remember(ArrayId array, BlockNumber block, const blocks::Stamp& stamp,
                          Buffer contents) {
  keep({array, block}, {stamp, std::nullopt, std::move(contents)});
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
  bytes_ += bytes_held_by(version.contents);
  versions_[key] = order_.emplace(order_.begin(), key, std::move(version));
  shrink();
}

void BlockCache::set_aside(std::ptrdiff_t bytes) {
  const std::lock_guard lock(mutex_);
  set_aside_ += bytes;
  shrink();
}

void BlockCache::drop(Order::iterator entry) {
  bytes_ -= bytes_held_by(entry->second.contents);
  versions_.erase(entry->first);
  order_.erase(entry);
}

std::size_t BlockCache::capacity_bytes() const {
  return memory_bytes_ == 0 ? kCapacityWithoutLimit : memory_bytes_ / 2;
}

void BlockCache::shrink() {
  const auto is_crowded = [&] { return memory_bytes_ > 0 && bytes_ + set_aside_ > memory_bytes_; };
  while (bytes_ > capacity_bytes() || (bytes_ > 0 && is_crowded())) drop(std::prev(order_.end()));
}

}  // namespace tarn::workspace
