// A worker's decoded copies of saved blocks. They outlast loops, and are checked by stamp.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <optional>

#include "store/client.hpp"
#include "workspace/array.hpp"

namespace tarn::workspace {

// Any thread but the loop's may call it.
class BlockCache {
 public:
  BlockCache(Scheduler& loop, store::Client& store, std::size_t capacity_bytes)
      : loop_(loop), store_(store), capacity_bytes_(capacity_bytes) {}

  // The block as of an index in its group's log. It may wait for the store.
  Result<Buffer> read(const OpenArray& array, BlockNumber block, LogIndex at);

  // Keeps contents that will have this stamp if their transaction commits.
  void remember(ArrayId array, BlockNumber block, const blocks::Stamp& stamp, Buffer contents);

 private:
  using Key = std::pair<ArrayId, BlockNumber>;
  struct Version {
    blocks::Stamp stamp;
    std::optional<LogIndex> current_at;
    Buffer contents;
  };
  using Order = std::list<std::pair<Key, Version>>;  // Most recently used first.

  std::optional<Version> find(const Key& key);
  void keep(const Key& key, Version version);

  Scheduler& loop_;
  store::Client& store_;
  const std::size_t capacity_bytes_;

  std::mutex mutex_;
  Order order_;
  absl::flat_hash_map<Key, Order::iterator> versions_;
  std::size_t bytes_ = 0;
};

}  // namespace tarn::workspace
