#include "caller/loops/checkpoint.hpp"

#include "base/thresholds.hpp"
#include "caller/loops/transfers.hpp"

namespace tarn::loops {
namespace {

constexpr std::uint64_t kStakeNsPerByte = 50;  // A quarter of it, at 80 MB/s.

bool has_block(const blocks::BlockSets& sets, ArrayId array, BlockNumber block) {
  const auto found = sets.find(array);
  return found != sets.end() && found->second.contains(block);
}

}  // namespace

worker::Outcome take_checkpoint(WorkerGroup& workers, const worker::ArrayEffects& effects,
                                Duration stake, std::optional<Operation::Writes>& puts) {
  if (stake.count() < threshold(Threshold::kNsBeforeCheckpoint)) return {};
  std::uint64_t room = std::min<std::uint64_t>(stake.count() / kStakeNsPerByte,
                                               workers.program().most_kept_bytes() / 8);
  std::map<Slot, Boxes> written;
  for (const ArrayId id : effects.arrays_written) {
    const auto& specs = workers.snapshot().spec().arrays;
    // Two handles of one array may differ in length.
    if (std::ranges::count(specs, id, &workspace::ArraySpec::id) != 1) return {};
    const Slot slot = std::ranges::find(specs, id, &workspace::ArraySpec::id)->slot;
    const workspace::OpenArray& array = *workers.snapshot().array(slot);
    const std::uint64_t bytes = array.layout.size() * array.element_size;
    if (array.spec.is_transient() || bytes > room) return {};
    room -= bytes;
    for (BlockNumber block = 0; block < array.layout.block_count(); ++block) {
      if (!effects.groups_written.contains(array.layout.group_of(block))) continue;
      if (!has_block(effects.read, id, block) && !has_block(effects.overwritten, id, block))
        return {};
      written[slot].push_back({block, {}, array.layout.indices_of(block).count});
    }
  }
  Operation::Writes writes;
  for (const auto& [slot, boxes] : written) {
    const auto keep = [&](const worker::BlockBox& box, Bytes values) {
      writes.blocks.push_back(
          {.slot = slot,
           .block = box.block,
           .box = workspace::BoxWrite{box.first, box.count, Buffer::copy_of(values)}});
    };
    if (worker::Outcome fetched = fetch_boxes(workers, slot, boxes, keep); !fetched.status.ok())
      return fetched;
  }
  puts = std::move(writes);
  return {};
}

}  // namespace tarn::loops
