#include "worker/execute/record_outbox.hpp"

#include "worker/execute/body_fibers.hpp"

namespace tarn::worker {
namespace {

using exchange::RecordSorter;
using exchange::RecordType;

// A sorter should fit the processor's cache, and yet give each worker a parcel of some size.
constexpr std::size_t kLeastBytes = std::size_t{512} << 10;
constexpr std::size_t kBytesPerNode = std::size_t{96} << 10;
constexpr std::size_t kMostBytes = std::size_t{16} << 20;
constexpr std::size_t kFewestRecords = 64;
constexpr std::size_t kLargeSorters = 3;  // Later ones are this many times smaller.

}  // namespace

RecordSorter& RecordOutbox::with_room(RecordType type) {
  if (const auto found = sorters_.find(type); found != sorters_.end()) {
    if (found->second.is_full()) send(found->second);
    return found->second;
  }
  const InRuntime in_runtime;
  const std::size_t nodes = launch_.message().nodes.size();
  const std::size_t room = launch_.working_bytes() / 8;
  const std::size_t bytes =
      sorters_.size() < kLargeSorters
          ? std::min(std::clamp(nodes * kBytesPerNode, kLeastBytes, kMostBytes), room)
          : std::min(kLeastBytes, room / sorters_.size());
  const std::size_t capacity = bytes / (type.bytes() + sizeof(std::uint32_t));
  return sorters_.try_emplace(type, type, std::max(capacity, kFewestRecords)).first->second;
}

void RecordOutbox::send(RecordSorter& sorter) {
  const InRuntime in_runtime;
  launch_.exchange().send(sorter, outcome_);
}

const RecordSorter* RecordOutbox::fullest() const {
  const RecordSorter* best = nullptr;
  for (const auto& [type, sorter] : sorters_)
    if (type.is_iteration() && sorter.size() > (best != nullptr ? best->size() : 0)) best = &sorter;
  return best;
}

void RecordOutbox::free_if_empty() {
  if (std::ranges::any_of(sorters_, [](const auto& entry) { return entry.second.size() > 0; }))
    return;
  sorters_.clear();
  last_type_ = written_type_ = {};
  last_ = written_ = nullptr;
}

bool RecordOutbox::send_all(bool iterations, bool writes) {
  bool sent = false;
  for (auto& [type, sorter] : sorters_) {
    if (sorter.size() == 0 || !(type.is_iteration() ? iterations : writes)) continue;
    send(sorter);
    sent = true;
  }
  return sent;
}

}  // namespace tarn::worker
