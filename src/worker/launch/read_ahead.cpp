#include "worker/launch/read_ahead.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostSeen = 1 << 16;

// The block before this one along the slowest axis, this one, and some after it.
std::vector<BlockNumber> column_around(const layout::Layout& layout, BlockNumber block,
                                       Index after) {
  const catalog::LayoutSpec& spec = layout.spec();
  const int axis = kMaxRank - spec.rank;
  layout::Region column{layout.indices_of(block).first, {1, 1, 1, 1}};
  const Index end = std::min(column.first[axis] + after * spec.block[axis] + 1, spec.extents[axis]);
  column.first[axis] = std::max<Index>(column.first[axis] - 1, 0);
  column.extents[axis] = end - column.first[axis];
  return layout.blocks_in(column);
}

}  // namespace

std::vector<BlockNumber> ReadAhead::after(const Key& key, const layout::Layout& layout, Order order,
                                          Index depth) {
  const std::vector<BlockNumber> around = order == Order::kColumns
                                              ? column_around(layout, key.second, depth)
                                              : layout.blocks_around(key.second, 1, depth);
  std::unique_lock lock(mutex_);
  if (seen_.size() > kMostSeen) seen_.clear();
  seen_.insert(key);
  if (around.front() == key.second || !seen_.contains({key.first, around.front()})) return {};
  lock.unlock();
  return new_among(key.first, around);
}

std::vector<BlockNumber> ReadAhead::new_among(workspace::Slot slot,
                                              std::span<const BlockNumber> blocks) {
  const std::lock_guard lock(mutex_);
  if (seen_.size() > 2 * kMostSeen) seen_.clear();
  std::vector<BlockNumber> wanted;
  for (const BlockNumber block : blocks)
    if (seen_.insert({slot, block}).second) wanted.push_back(block);
  return wanted;
}

bool ReadAhead::ask(const Key& key) {
  const std::lock_guard lock(mutex_);
  return asked_.insert(key).second;
}

bool ReadAhead::take(const Key& key) {
  const std::lock_guard lock(mutex_);
  return asked_.erase(key) > 0;
}

}  // namespace tarn::worker
