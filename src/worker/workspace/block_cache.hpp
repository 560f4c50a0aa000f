// A worker's decoded copies of saved blocks. They outlast loops, and are checked by stamp.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <mutex>
#include <optional>

#include "store/client/client.hpp"
#include "worker/workspace/array.hpp"
#include "worker/workspace/pager.hpp"
#include "worker/workspace/patch_budget.hpp"
#include "worker/workspace/uploads.hpp"

namespace tarn::workspace {

// Any thread may call it. Its pages are loose, so the pager drops them when it needs their room.
class BlockCache {
 public:
  // `memory_bytes` is the node's, and is 0 if there is no limit.
  BlockCache(Scheduler& loop, store::Client& store, Pager& pager, std::size_t memory_bytes)
      : loop_(loop), store_(store), pager_(pager), memory_bytes_(memory_bytes) {}

  Pager& pager() const { return pager_; }
  Uploader& uploader() { return uploader_; }
  PatchRoom& patch_room() { return patch_room_; }
  std::size_t memory_bytes() const { return memory_bytes_; }
  // The most that it keeps just now.
  std::size_t capacity_bytes() const;

  // The block as of an index in its group's log. It may wait for the store, so it is not for the
  // loop's thread.
  Result<Buffer> read(const OpenArray& array, BlockNumber block, LogIndex at);
  // The same, or empty if that would wait.
  Buffer read_at_once(const OpenArray& array, BlockNumber block, LogIndex at);

  // Keeps contents that will have this stamp if their transaction commits.
  void remember(ArrayId array, BlockNumber block, const blocks::Stamp& stamp, const Page& contents);
  Page page_of(ArrayId array, BlockNumber block);  // Empty if it has none.
  // Frees the memory of a block that is being replaced.
  void forget(ArrayId array, BlockNumber block);

 private:
  using Key = std::pair<ArrayId, BlockNumber>;
  struct Version {
    blocks::Stamp stamp;
    blocks::LossDigest losses{};
    std::optional<LogIndex> current_at;
    Page contents;
    std::size_t bytes = 0;  // That it counts for.
  };
  using Order = std::list<std::pair<Key, Version>>;  // Most recently used first.

  std::optional<Version> find(const Key& key);
  void keep(const Key& key, Version version);
  void drop(Order::iterator entry);  // Needs the mutex.

  Scheduler& loop_;
  store::Client& store_;
  Pager& pager_;
  const std::size_t memory_bytes_;
  Uploader uploader_{loop_, store_};
  PatchRoom patch_room_;

  std::atomic<blocks::LossDigest> last_losses_{};
  std::mutex mutex_;
  Order order_;
  absl::flat_hash_map<Key, Order::iterator> versions_;
  std::size_t bytes_ = 0;
};

}  // namespace tarn::workspace
