#include "worker/protocol/writes.hpp"

#include "worker/stray.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kDeliveryBytes = std::size_t{2} << 20;

}  // namespace

std::size_t bytes_in(const workspace::BlockWrites& writes) {
  return 64 + writes.assignments.bytes() + 4 * writes.increments.offsets.size() +
         8 * writes.increments.terms.size() + (writes.box ? writes.box->values.size() : 0);
}

std::vector<std::pair<NodeId, Deliver>> address_writes(std::vector<workspace::BlockWrites> writes,
                                                       const workspace::Snapshot& snapshot,
                                                       LaunchRef launch, Outcome& outcome) {
  struct Filling {
    std::size_t position = 0;
    std::size_t bytes = kDeliveryBytes;
  };
  std::vector<std::pair<NodeId, Deliver>> messages;
  std::map<NodeId, Filling> filling;
  for (workspace::BlockWrites& block : writes) {
    if (snapshot.array(block.slot) == nullptr) {
      outcome.add({.status = workspace::dead_handle()});
      return {};
    }
    const workspace::OpenArray& array = *snapshot.array(block.slot);
    const GroupId group = array.layout.group_of(block.block);
    const std::optional<NodeId> home = snapshot.home_of({block.slot, block.block});
    if (!home) {
      outcome.add(strayed_to(group));
      return {};
    }
    outcome.groups_written.insert(group);
    outcome.arrays_written.insert(array.spec.id);
    if (block.box && block.box->count == array.layout.indices_of(block.block).count)
      outcome.overwritten[array.spec.id].add(block.block);
    Filling& open = filling[*home];
    if (open.bytes >= kDeliveryBytes) {
      open = {messages.size(), 0};
      messages.emplace_back(*home, Deliver{.launch = launch});
    }
    open.bytes += bytes_in(block);
    messages[open.position].second.writes.push_back(std::move(block));
  }
  return messages;
}

}  // namespace tarn::worker
