// The packed records that wait at one worker, by range, in pages that may leave memory.
#pragma once

#include <absl/container/btree_map.h>

#include "worker/exchange/batches.hpp"
#include "worker/exchange/ration.hpp"

namespace tarn::exchange {

// In the order of a sweep: iterations before the writes that they make, and this home's blocks
// before the copies that are still on their way.
struct QueueKey {
  bool writes = false;
  Access access = Access::kAtHome;
  detail::Slot slot = detail::kNoSlot;
  std::uint32_t block = 0;
  RecordType type;

  static QueueKey of(RecordType type, std::uint32_t block, Access access) {
    return {!type.is_iteration(), access, type.slot, block, type};
  }
  auto operator<=>(const QueueKey&) const = default;
};

// It copies each part to the end of its range's *pile*, and never looks at a record.
class Piles {
 public:
  // A page's worth of parts. Only the last of a pile is in `open`, where more can be added.
  struct Sheet {
    std::optional<workspace::BlockMemory> open;
    workspace::Page page;
    std::size_t used = 0;
    std::size_t count = 0;

    Result<Buffer> hold() const;  // It may wait for the disk.
  };
  struct Pile {
    std::uint32_t first_block = 0;
    std::uint64_t block_count = 0;  // Of its array.
    std::size_t count = 0;
    std::size_t own = 0;  // About how many of them this worker made.
    std::vector<Sheet> sheets;

    std::uint32_t range() const { return first_block >> range_bits(block_count); }
  };
  using Map = absl::btree_map<QueueKey, Pile>;  // By the range's last block. None is empty.

  // About `most_bytes` can't leave memory.
  Piles(workspace::Pager& pager, std::size_t most_bytes);

  // Returns the bytes that it has given the pager. It takes only the `ranges` whose bits are set.
  std::size_t add(const Batch& batch, std::uint64_t block_count, bool is_own,
                  std::uint64_t ranges = ~std::uint64_t{0});
  void add_all(Piles& other);
  // Some whole sheets: enough for `count` records, or all.
  Pile take(Map::const_iterator from, std::size_t count);
  const Map& all() const { return piles_; }

 private:
  void move_to(Piles& other, Map::const_iterator pile);
  std::size_t close(Sheet& sheet);
  void grow(Sheet& sheet, std::size_t bytes);

  workspace::Pager& pager_;
  const std::size_t page_bytes_;
  Map piles_;
  Ration<Piles> open_bytes_;
};

}  // namespace tarn::exchange
