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
  // It takes up to half of the worker's memory, which is 0 if there is no limit.
  BlockCache(Scheduler& loop, store::Client& store, std::size_t memory_bytes)
      : loop_(loop), store_(store), memory_bytes_(memory_bytes) {}

  std::size_t memory_bytes() const { return memory_bytes_; }
  std::size_t capacity_bytes() const;
  // Gives way to unsaved writes, which now take this much more of that memory.
  void set_aside(std::ptrdiff_t bytes);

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
  // These need the mutex.
  void drop(Order::iterator entry);
  void shrink();

  Scheduler& loop_;
  store::Client& store_;
  const std::size_t memory_bytes_;

  std::mutex mutex_;
  Order order_;
  absl::flat_hash_map<Key, Order::iterator> versions_;
  std::size_t bytes_ = 0;
  std::ptrdiff_t set_aside_ = 0;
};

}  // namespace tarn::workspace
