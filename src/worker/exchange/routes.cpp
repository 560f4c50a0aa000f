#include "worker/exchange/routes.hpp"

#include "placement/holding.hpp"

namespace tarn::exchange {

Routes::Routes(std::span<const placement::Transfer> routes,
               std::span<const placement::Handover> handovers) {
  for (const placement::Transfer& route : routes) shares_[route.block.fields()].push_back(route);
  for (placement::Handover handover : handovers) {
    std::vector<placement::Handover>& of_group = handovers_[handover.blocks.fields()];
    if (!of_group.empty()) handover.fraction += of_group.back().fraction;
    of_group.push_back(handover);
  }
}

Routes::Taker Routes::runner_of(const placement::BlockGroup& group, std::uint32_t block) const {
  const auto found = handovers_.find(group.fields());
  if (found == handovers_.end() || shares_.contains({group.slot, block, group.calls}))
    return {group.owner};
  const float lot = static_cast<float>(placement::mix(block + 1) >> 40) * 0x1p-24F;
  const auto taker =
      std::ranges::upper_bound(found->second, lot, {}, &placement::Handover::fraction);
  if (taker == found->second.end()) return {group.owner};
  return {taker->to, taker->fetches ? Access::kFetching : Access::kAtHome};
}

std::vector<NodeId> Routes::holders_of(const placement::BlockRef& block) const {
  std::vector<NodeId> holders;
  if (const auto found = shares_.find(block.fields()); found != shares_.end())
    for (const placement::Transfer& share : found->second)
      if (share.access == Access::kOnCopy) holders.push_back(share.to);
  return holders;
}

Directory::Directory(const Routes& routes, Options options) : options_(std::move(options)) {
  const RecordType type = options_.type;
  const auto applies = [&](std::uint32_t slot, bool calls) {
    return type.is_iteration() && slot == type.slot && calls == type.block(0).calls;
  };
  for (const NodeId node : options_.nodes) takers_.push_back({node});
  for (const auto& [block, shares] : routes.shares_)
    for (const placement::Transfer& share : shares) takers_.push_back({share.to, share.access});
  for (const auto& [group, handovers] : routes.handovers_)
    for (const placement::Handover& one : handovers)
      takers_.push_back({one.to, one.fetches ? Access::kFetching : Access::kAtHome});
  std::ranges::sort(takers_);
  takers_.erase(std::ranges::unique(takers_).begin(), takers_.end());
  constexpr std::size_t kMostRows = std::numeric_limits<std::uint16_t>::max();
  TARN_CHECK(takers_.size() < kMostRows);
  rows_.resize(1 + takers_.size());
  for (std::size_t k = 0; k < takers_.size(); ++k) rows_[1 + k].fill(k);

  for (const auto& [key, shares] : routes.shares_) {
    const auto [slot, block, calls] = key;
    if (!applies(slot, calls) || block >= options_.block_count || rows_.size() == kMostRows)
      continue;
    Row row = rows_[row_for(block)];
    auto* next = row.begin();
    double due = options_.dither;
    for (const placement::Transfer& share : shares) {
      due = std::min<double>(due + share.amount * row.size(), row.size());
      while (next < row.begin() + static_cast<int>(due))
        *next++ = number_of({share.to, share.access});
    }
    shared_[block] = rows_.size();
    rows_.push_back(row);
  }
  if (options_.block_count * sizeof(std::uint16_t) <= options_.most_bytes)
    known_ = workspace::BlockTable<std::uint16_t>(options_.block_count);
}

std::uint16_t Directory::number_of(Routes::Taker taker) const {
  const auto found = std::ranges::lower_bound(takers_, taker);
  TARN_CHECK(found != takers_.end() && *found == taker);
  return found - takers_.begin();
}

std::uint16_t Directory::row_for(std::uint32_t block) const {
  const auto found = shared_.find(block);
  return found != shared_.end() ? found->second : 1 + number_of(options_.runner_for(block));
}

std::vector<std::pair<NodeId, Buffer>> Directory::deal(const UnpackedRecords& records,
                                                       std::uint32_t turn) const {
  constexpr std::uint32_t kGoldenStep = 0x9e3779b9;  // Of 2^32. No pattern keeps in step with it.
  constexpr std::ptrdiff_t kAhead = 48;
  const workspace::BlockMemory memory(records.blocks.size_bytes());
  auto* const keys = reinterpret_cast<std::uint32_t*>(memory.data());
  std::uint32_t* key = keys;
  std::uint16_t* const known = known_.data();
  const Row* const rows = rows_.data();
  const int bits = records.head.block_bits;
  turn = static_cast<std::uint32_t>(placement::mix(turn + 1));
  const std::uint32_t* const end = std::to_address(records.blocks.end());
  for (const std::uint32_t& block : records.blocks) {
    if (known != nullptr && end - &block > kAhead) __builtin_prefetch(known + (&block)[kAhead]);
    std::uint16_t row =
        known != nullptr ? std::atomic_ref(known[block]).load(std::memory_order_relaxed) : 0;
    if (row == 0) [[unlikely]] {
      row = row_for(block);
      if (known != nullptr) std::atomic_ref(known[block]).store(row, std::memory_order_relaxed);
    }
    turn += kGoldenStep;
    *key++ = rows[row][turn >> (32 - kTurnBits)] * kMostRanges + (block >> bits);
  }
  std::vector<Access> accesses;
  accesses.reserve(takers_.size());
  for (const Routes::Taker& taker : takers_) accesses.push_back(taker.access);
  std::vector<std::pair<NodeId, Buffer>> dealt;
  for (auto taker = takers_.begin(); Buffer & batch : write_batches(records, accesses, keys))
    if (const NodeId node = (taker++)->node; !batch.empty())
      dealt.emplace_back(node, std::move(batch));
  return dealt;
}

}  // namespace tarn::exchange
