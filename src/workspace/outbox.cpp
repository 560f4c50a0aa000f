#include "workspace/outbox.hpp"

#include <algorithm>
#include <functional>

namespace tarn::workspace {

Outbox::Pending& Outbox::start(const OpenArray& array, BlockNumber block) {
  const Slot slot = array.spec.slot;
  if (slot >= tables_.size()) tables_.resize(slot + 1);
  if (tables_[slot].data() == nullptr)
    tables_[slot] = BlockTable<Pending*>(array.layout.block_count());
  pending_.push_back({slot, block, {}, Increments(array.shape)});
  tables_[slot][block] = &pending_.back();
  return pending_.back();
}

std::vector<BlockWrites> Outbox::take() {
  std::vector<BlockWrites> all;
  all.reserve(pending_.size());
  for (Pending& pending : pending_) {
    all.push_back(
        {pending.slot, pending.block, std::move(pending.assignments), pending.increments.take()});
    std::vector<Bits>& terms = all.back().increments.terms;
    if (!terms.empty() && std::ranges::adjacent_find(terms, std::not_equal_to{}) == terms.end())
      terms.resize(1);
    tables_[pending.slot][pending.block] = nullptr;
  }
  pending_.clear();
  count_ = 0;
  return all;
}

}  // namespace tarn::workspace
