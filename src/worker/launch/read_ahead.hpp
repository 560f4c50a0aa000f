// Which of a launch's blocks to read from the disk before they are wanted.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <vector>

#include "worker/workspace/workspace.hpp"

namespace tarn::worker {

// Any thread may call it.
class ReadAhead {
 public:
  using Key = workspace::BlockKey;
  // How a loop goes through an array's blocks.
  enum class Order : std::uint8_t { kOwn, kColumns };

  // Notes that a block is wanted, and gives up to `depth` that follow it, if the one before it was
  // wanted too. None is soon given twice, so reads that are scattered waste little.
  std::vector<BlockNumber> after(const Key& key, const layout::Layout& layout, Order order,
                                 Index depth);

  // For a loop that knows which blocks come next. It leaves out those that were lately given.
  std::vector<BlockNumber> new_among(workspace::Slot slot, std::span<const BlockNumber> blocks);

  // False if it has been asked for already.
  bool ask(const Key& key);
  // Whether it was asked for, and nobody has begun to read it since.
  bool take(const Key& key);

 private:
  std::mutex mutex_;
  absl::flat_hash_set<Key> seen_;
  absl::flat_hash_set<Key> asked_;
};

}  // namespace tarn::worker
