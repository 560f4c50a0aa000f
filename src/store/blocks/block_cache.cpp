#include "store/blocks/block_cache.hpp"

namespace tarn::blocks {
namespace {

constexpr Ticks kKeepUnusedFor = 20;
constexpr std::size_t kMaxWaitingForOneBlock = 16384;
// What a block costs to keep track of, so that tiny ones are bounded too.
constexpr std::size_t kOverheadBytes = 256;

Status overloaded() { return {Code::kBusy, "the node is reading too many blocks at once"}; }

}  // namespace

Status LoadBudget::take(std::size_t bytes) {
  if (taken_ > 0 && taken_ + bytes > limit_) return overloaded();
  taken_ += bytes;
  return {};
}

void BlockCache::get(GroupId group, const BlobId& blob, const codec::BlockShape& shape,
                     Done<Buffer> done) {
  unused_for_ = 0;
  const Key key(group, blob, shape.type, shape.extents);
  if (const auto found = cached_.find(key); found != cached_.end()) {
    recency_.splice(recency_.begin(), recency_, found->second);
    return done(found->second->second);
  }
  if (const auto found = loading_.find(key); found != loading_.end()) {
    if (found->second.size() >= kMaxWaitingForOneBlock) return done(overloaded());
    return found->second.push_back(std::move(done));
  }
  if (Status room = budget_.take(shape.bytes()); !room.ok()) return done(std::move(room));
  loading_[key].push_back(std::move(done));
  blobs_.get(group, blob, [this, key, shape](const Result<Buffer>& encoded) {
    encoded.ok() ? decode(key, shape, *encoded) : finish(key, shape, encoded);
  });
}

void BlockCache::decode(const Key& key, const codec::BlockShape& shape, const Buffer& encoded) {
  const MutableBuffer values(shape.bytes());
  const auto status = std::make_shared<Status>();
  scheduler_.offload(
      [=] { *status = codec::decode(shape, encoded.bytes(), values.bytes()); },
      [=, this] { finish(key, shape, status->ok() ? Result<Buffer>(values.freeze()) : *status); });
}

void BlockCache::finish(const Key& key, const codec::BlockShape& shape,
                        const Result<Buffer>& values) {
  budget_.give_back(shape.bytes());
  if (values.ok()) {
    recency_.emplace_front(key, *values);
    cached_[key] = recency_.begin();
    bytes_ += values->size() + kOverheadBytes;
    shrink_to(capacity_);
  }
  const auto waiting = loading_.extract(key);
  for (const Done<Buffer>& done : waiting.mapped()) done(values);
}

void BlockCache::shrink_to(std::size_t bytes) {
  while (bytes_ > bytes) {
    bytes_ -= recency_.back().second.size() + kOverheadBytes;
    cached_.erase(recency_.back().first);
    recency_.pop_back();
  }
}

void BlockCache::tick() {
  if (++unused_for_ > kKeepUnusedFor) shrink_to(0);
}

}  // namespace tarn::blocks
