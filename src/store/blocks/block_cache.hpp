// The few decoded blocks that a node keeps, for element operations and folding.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "base/codec/codec.hpp"
#include "base/scheduler.hpp"
#include "store/blobs/service.hpp"
#include "store/blocks/options.hpp"

namespace tarn::blocks {

// The bytes of blobs that a node is reading for its callers.
class LoadBudget {
 public:
  explicit LoadBudget(std::size_t limit) : limit_(limit) {}

  // kBusy if there is no room. There is always room for one.
  Status take(std::size_t bytes);
  void give_back(std::size_t bytes) { taken_ -= bytes; }

 private:
  std::size_t limit_;
  std::size_t taken_ = 0;
};

class BlockCache {
 public:
  BlockCache(Scheduler& scheduler, blobs::Service& blobs, LoadBudget& budget, std::size_t capacity)
      : scheduler_(scheduler), blobs_(blobs), budget_(budget), capacity_(capacity) {}

  // Gives shape.bytes() of values, before returning if they are cached. Fails as
  // blobs::Service::get and codec::decode do, or with kBusy.
  void get(GroupId group, const BlobId& blob, const codec::BlockShape& shape, Done<Buffer> done);
  // Empties a cache that has gone unused for some seconds.
  void tick();

 private:
  using Key = std::tuple<GroupId, BlobId, ElementType, decltype(codec::BlockShape::extents)>;
  using Recency = std::list<std::pair<Key, Buffer>>;  // The most recently used is first.

  void decode(const Key& key, const codec::BlockShape& shape, const Buffer& encoded);
  void finish(const Key& key, const codec::BlockShape& shape, const Result<Buffer>& values);
  void shrink_to(std::size_t bytes);

  Scheduler& scheduler_;
  blobs::Service& blobs_;
  LoadBudget& budget_;
  std::size_t capacity_;
  std::size_t bytes_ = 0;
  Ticks unused_for_ = 0;
  Recency recency_;
  std::map<Key, Recency::iterator> cached_;
  std::map<Key, std::vector<Done<Buffer>>> loading_;
};

}  // namespace tarn::blocks
