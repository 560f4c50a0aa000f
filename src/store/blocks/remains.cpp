#include "store/blocks/remains.hpp"

#include <algorithm>

namespace tarn::blocks {

void Remains::keep(Key key, const Versions& versions) {
  if (kept_.contains(key)) return;
  const auto [array, at] = key;
  Blocks blocks;
  for (const BlockNumber block : versions.written_from({array, 0}, SIZE_MAX)) {
    std::optional<Version> version = versions.at({array, block}, at);
    if (!version) return;
    blocks.emplace_hint(blocks.end(), block, std::move(*version));
  }
  for (const auto& [block, version] : blocks)
    if (version.blob) references_.reference(*version.blob);
  kept_[key] = std::move(blocks);
}

const Remains::Blocks* Remains::find(Key key) const {
  const auto found = kept_.find(key);
  return found == kept_.end() ? nullptr : &found->second;
}

void Remains::collect(const std::function<bool(Key)>& wanted, const Versions::IsGone& is_gone) {
  const auto lacks_blob = [&](const auto& block) {
    return block.second.blob && is_gone(*block.second.blob);
  };
  std::erase_if(kept_, [&](const auto& item) {
    if (wanted(item.first) && std::ranges::none_of(item.second, lacks_blob)) return false;
    for (const auto& [block, version] : item.second)
      if (version.blob) references_.release(*version.blob);
    return true;
  });
}

}  // namespace tarn::blocks
