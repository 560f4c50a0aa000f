#include "worker/lobby.hpp"

namespace tarn::worker {

void Lobby::add(const workspace::BlockKey& key, bool is_hot, Segment segment) {
  tiers_[is_hot ? 1 : 0][key].push_back(segment);
  count_ += segment.count();
}

void Lobby::look_ahead(absl::FunctionRef<bool(const workspace::BlockKey&)> visit) const {
  for (std::size_t tier = 0; tier < tiers_.size(); ++tier) {
    const Blocks& blocks = tiers_[tier];
    auto block = blocks.lower_bound(reached_[tier]);
    for (std::size_t k = 0; k < blocks.size(); ++k, ++block) {
      if (block == blocks.end()) block = blocks.begin();
      if (!visit(block->first)) return;
    }
  }
}

std::vector<Segment> Lobby::take(Blocks& blocks, Blocks::iterator block, Index most) {
  std::vector<Segment> taken;
  std::vector<Segment>& segments = block->second;
  while (most > 0 && !segments.empty()) {
    Segment& last = segments.back();
    const Index count = std::min(most, last.count());
    taken.push_back({last.party, last.end - count, last.end});
    last.end -= count;
    if (last.count() == 0) segments.pop_back();
    most -= count;
    count_ -= count;
  }
  if (segments.empty()) blocks.erase(block);
  return taken;
}

std::vector<Segment> Lobby::take(const workspace::BlockKey& key, Index most) {
  const std::size_t tier = tiers_[0].contains(key) ? 0 : 1;
  reached_[tier] = key;
  return take(tiers_[tier], tiers_[tier].find(key), most);
}

std::vector<std::pair<workspace::BlockKey, Segment>> Lobby::shed(Index least, Index most) {
  constexpr std::size_t kMostConsidered = 64;
  std::vector<std::pair<workspace::BlockKey, Segment>> shed;
  for (Blocks* blocks : {&tiers_[1], &tiers_[0]}) {
    std::vector<workspace::BlockKey> last;
    for (auto block = blocks->rbegin(); block != blocks->rend() && last.size() < kMostConsidered;
         ++block)
      last.push_back(block->first);
    for (const workspace::BlockKey& key : last) {
      const auto block = blocks->find(key);
      Index count = 0;
      for (const Segment& segment : block->second) count += segment.count();
      if (std::min(count, most) < least) continue;
      for (const Segment& segment : take(*blocks, block, most)) shed.emplace_back(key, segment);
      most -= std::min(count, most);
    }
  }
  return shed;
}

}  // namespace tarn::worker
