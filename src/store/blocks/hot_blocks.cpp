#include "store/blocks/hot_blocks.hpp"

#include <algorithm>

namespace tarn::blocks {
namespace {

constexpr std::size_t kMaxCounted = 1024;
constexpr std::size_t kReported = 5;

}  // namespace

// Misra and Gries's summary: a block that has over one request in kMaxCounted is never lost.
void HotBlocks::count(ArrayId array, BlockNumber block) {
  ++counts_[{array, block}];
  if (counts_.size() <= kMaxCounted) return;
  for (auto& [key, count] : counts_) --count;
  std::erase_if(counts_, [](const auto& item) { return item.second == 0; });
}

void HotBlocks::tick(Time now) {
  const double seconds = std::chrono::duration<double>(now - began_).count();
  if (seconds < 1) return;
  began_ = now;
  hottest_.clear();
  for (const auto& [key, count] : std::exchange(counts_, {})) {
    hottest_.push_back({key.first, key.second, static_cast<double>(count) / seconds});
  }
  std::ranges::stable_sort(hottest_, std::greater<>(), &HotBlock::requests_per_second);
  hottest_.resize(std::min(hottest_.size(), kReported));
}

}  // namespace tarn::blocks
