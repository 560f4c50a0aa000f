#include "worker/workspace/outbox.hpp"

namespace tarn::workspace {

Outbox::Pending& Outbox::start(const OpenArray& array, BlockNumber block) {
  const Slot slot = array.spec.slot;
  if (slot >= tables_.size()) tables_.resize(slot + 1);
  if (tables_[slot].data() == nullptr)
    tables_[slot] = BlockTable<Pending*>(array.layout.block_count());
  pending_.push_back(
      {slot, block, low_shift(array, block), array.spec.type, {}, Increments(array.shape)});
  tables_[slot][block] = &pending_.back();
  listed_bytes_ += sizeof(Pending);
  return pending_.back();
}

void Outbox::add(const OpenArray& array, const Line& line, const std::byte* values,
                 Index iteration) {
  for_each_part(array.layout, line, [&](Place place, std::uint32_t stride, std::uint32_t count) {
    Assignments& batch = pending_for(array, place.block).assignments;
    const Bytes part(values, count * array.element_size);
    listed_bytes_ -= batch.bytes();
    batch.add({place.offset, stride, count, 1, iteration}, part);
    listed_bytes_ += batch.bytes();
    values += part.size();
  });
}

void Outbox::merge(Increments& increments) {
  listed_bytes_ -= increments.listed_bytes();
  merged_bytes_ -= increments.merged_bytes();
  increments.merge();
  listed_bytes_ += increments.listed_bytes();
  merged_bytes_ += increments.merged_bytes();
}

// Merged sums don't grow, so they are kept for as long as there is room.
bool Outbox::is_full(std::size_t most_bytes) const {
  // A line may cross more blocks than admits() would take, and each should still get a long list.
  return listed_bytes_ >= std::clamp(pending_.size() * kBytesPerBlock,
                                     most_listed_bytes(most_bytes), most_bytes) ||
         merged_bytes_ >= most_bytes / 2;
}

std::vector<BlockWrites> Outbox::take() {
  std::vector<BlockWrites> all;
  all.reserve(pending_.size());
  for (Pending& pending : pending_) {
    all.push_back(
        {pending.slot, pending.block, std::move(pending.assignments), pending.increments.take()});
    tables_[pending.slot][pending.block] = nullptr;
  }
  pending_.clear();
  listed_bytes_ = merged_bytes_ = 0;
  return all;
}

}  // namespace tarn::workspace
