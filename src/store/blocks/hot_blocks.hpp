// Finds the blocks that a node is asked for most, for `tarn top`.
#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::blocks {

struct HotBlock {
  ArrayId array{};
  BlockNumber block = 0;
  double requests_per_second = 0;
  TARN_FIELDS(array, block, requests_per_second)
};

// Counts in bounded memory. With very many blocks in use, the counts are too low.
class HotBlocks {
 public:
  explicit HotBlocks(Time now) : began_(now) {}

  void count(ArrayId array, BlockNumber block);
  // Ends the present period, if that has lasted a second.
  void tick(Time now);
  // A few from the last period, the hottest first.
  const std::vector<HotBlock>& hottest() const { return hottest_; }

 private:
  Time began_;
  std::map<std::pair<ArrayId, BlockNumber>, std::uint64_t> counts_;
  std::vector<HotBlock> hottest_;
};

}  // namespace tarn::blocks
