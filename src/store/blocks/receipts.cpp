#include "store/blocks/receipts.hpp"

#include <algorithm>
#include <span>

#include "store/storage/checksum.hpp"

namespace tarn::blocks {

std::optional<Receipts::Key> Receipts::key_of(const std::string& name) {
  if (name.empty()) return std::nullopt;
  return storage::checksum_of(std::as_bytes(std::span(name)));
}

void Receipts::spoil_after(ArrayId array, LogIndex index) {
  const auto found = arrays_.find(array);
  if (found == arrays_.end()) return;
  for (auto& [name, receipt] : found->second) {
    if (receipt.index > index) receipt.is_whole = false;
  }
}

std::optional<bool> Receipts::find(ArrayId array, Key name) const {
  const auto receipts = arrays_.find(array);
  if (receipts == arrays_.end()) return std::nullopt;
  const auto found = receipts->second.find(name);
  return found == receipts->second.end() ? std::nullopt : std::optional(found->second.is_whole);
}

bool Receipts::contains(Key name) const {
  return std::ranges::any_of(arrays_,
                             [name](const auto& item) { return item.second.contains(name); });
}

std::vector<Receipts::Key> Receipts::keys_of(ArrayId array) const {
  std::vector<Key> keys;
  if (!arrays_.contains(array)) return keys;
  for (const auto& [name, receipt] : arrays_.at(array)) keys.push_back(name);
  return keys;
}

Receipts::Keys Receipts::keys_at(const std::function<LogIndex(ArrayId)>& index_for) const {
  Keys keys;
  for (const auto& [array, receipts] : arrays_) {
    const LogIndex at = index_for(array);
    for (const auto& [name, receipt] : receipts)
      if (receipt.index <= at) keys[array].insert(name);
  }
  return keys;
}

}  // namespace tarn::blocks
