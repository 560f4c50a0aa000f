#include "store/blocks/transactions.hpp"

#include <algorithm>
#include <limits>

namespace tarn::blocks {

std::vector<BlobId> blobs_of(const std::vector<ArrayWrites>& writes) {
  std::vector<BlobId> blobs;
  for (const ArrayWrites& array : writes) {
    for (const auto& [block, blob] : array.replaced) blobs.push_back(blob);
  }
  return blobs;
}

std::size_t bytes_of(const std::vector<ArrayWrites>& writes) {
  constexpr std::size_t kArrayBytes = 41;
  constexpr std::size_t kReplacedBytes = 40;
  constexpr std::size_t kPatchBytes = 24;
  constexpr std::size_t kElementBytes = 12;
  std::size_t bytes = 0;
  for (const ArrayWrites& array : writes) {
    bytes += kArrayBytes + array.replaced.size() * kReplacedBytes;
    for (const auto& [block, patch] : array.patched) {
      bytes += kPatchBytes + patch.offsets.size() * kElementBytes;
    }
  }
  return bytes;
}

Status Transactions::stage(const CallId& id, std::uint32_t batch, std::vector<ArrayWrites> writes) {
  const Writes& staged = state_.writes[id];
  if (staged.batches.contains(batch)) return {};
  if (staged.bytes + bytes_of(writes) > kMaxStagedBytes) {
    return fault(Code::kLimit,
                 "a loop or step has over {} MiB of scattered writes in one group. Nothing was "
                 "written; split it into several",
                 kMaxStagedBytes >> 20);
  }
  add_batch(id, batch, std::move(writes));
  return {};
}

void Transactions::add_batch(const CallId& id, std::uint32_t batch,
                             std::vector<ArrayWrites> writes) {
  for (const BlobId& blob : blobs_of(writes)) references_.reference(blob);
  Writes& staged = state_.writes[id];
  staged.bytes += bytes_of(writes);
  staged.batches[batch] = std::move(writes);
}

bool Transactions::is_complete(const Part& part) const {
  const auto staged = state_.writes.find(part.transaction);
  if (staged == state_.writes.end()) return part.logged_batches == 0;
  const auto& batches = staged->second.batches;
  const auto follows_on = [&](const auto& batch) {
    return batch.first % Stage::kBatchesPerWriter == 0 || batches.contains(batch.first - 1);
  };
  return batches.size() == part.logged_batches && !batches.contains(part.logged_batches) &&
         std::ranges::all_of(batches, follows_on);
}

Footprint Transactions::footprint_of(const Part& part) const {
  Footprint footprint{.reads = part.reads.blocks};
  add_written_blocks(part.writes, footprint.writes);
  for (const ArrayId array : part.publication.arrays)
    footprint.writes[array].add(0, std::numeric_limits<BlockNumber>::max());
  if (const auto staged = state_.writes.find(part.transaction); staged != state_.writes.end()) {
    for (const auto& [batch, writes] : staged->second.batches) {
      add_written_blocks(writes, footprint.writes);
    }
  }
  return footprint;
}

void Transactions::prepare(Part part, Footprint footprint) {
  add_batch(part.transaction, part.logged_batches, std::move(part.writes));
  state_.prepared[part.transaction] = {
      std::move(footprint), std::move(part.reads.own), {Receipts::key_of(part.receipt.name)}};
  if (std::optional<NameHolder>& holder = part.publication.holder)
    state_.prepared[part.transaction].reservation = {part.receipt.name, std::move(*holder)};
}

void Transactions::apply(const CallId& id, LogIndex index, const RangeSet& dropped,
                         Versions& versions) const {
  const Change change{index, id, state_.prepared.at(id).own};
  for (const auto& [batch, writes] : state_.writes.at(id).batches) {
    for (const auto& [array, shape, replaced, patched] : writes) {
      if (dropped.contains(number(array))) continue;
      for (const auto& [block, blob] : replaced)
        versions.replace({array, block}, shape, blob, change);
      for (const auto& [block, patch] : patched)
        versions.patch({array, block}, shape, patch, change);
    }
  }
}

void Transactions::erase(const CallId& id) {
  state_.prepared.erase(id);
  const auto staged = state_.writes.extract(id);
  if (staged.empty()) return;
  for (const auto& [batch, writes] : staged.mapped().batches) {
    for (const BlobId& blob : blobs_of(writes)) references_.release(blob);
  }
}

void Transactions::redirect_prepared(ArrayId array, ArrayId heir) {
  for (auto& [id, prepared] : state_.prepared) {
    const auto written = prepared.footprint.writes.extract(array);
    if (written.empty()) continue;
    prepared.footprint.writes[heir] = std::move(written.mapped());
    for (auto& [batch, writes] : state_.writes.at(id).batches) {
      for (ArrayWrites& some : writes)
        if (some.array == array) some.array = heir;
    }
  }
}

void Transactions::pass_names_on(const Succession& succession) {
  for (auto& [id, prepared] : state_.prepared) {
    NameHolder& holder = prepared.reservation.holder;
    succession.apply_to(holder.wrote, holder.attempt.terms.spread);
  }
}

bool Transactions::reserve(const std::string& name) const {
  return !name.empty() && std::ranges::any_of(state_.prepared, [&](const auto& item) {
    return item.second.reservation.name == name;
  });
}

bool Transactions::hold_any_of(const Footprint& footprint) const {
  return std::ranges::any_of(
      state_.prepared, [&](const auto& item) { return collide(item.second.footprint, footprint); });
}

std::vector<BlobId> Transactions::blobs() const {
  std::vector<BlobId> named;
  for (const auto& [id, staged] : state_.writes) {
    for (const auto& [batch, writes] : staged.batches)
      std::ranges::copy(blobs_of(writes), std::back_inserter(named));
  }
  return named;
}

void Transactions::restore(Saved saved, std::vector<BlobId>& blobs) {
  state_ = std::move(saved);
  std::ranges::copy(this->blobs(), std::back_inserter(blobs));
}

}  // namespace tarn::blocks
