#include "store/blocks/access.hpp"

#include <algorithm>

namespace tarn::blocks {
namespace {

bool overlap(const RangeSet& a, const RangeSet& b) {
  const bool a_is_shorter = a.runs().size() <= b.runs().size();
  const RangeSet& longer = a_is_shorter ? b : a;
  return std::ranges::any_of((a_is_shorter ? a : b).runs(), [&](const auto& run) {
    return longer.intersects(run.first, run.second);
  });
}

bool overlap(const BlockSets& a, const BlockSets& b) {
  return std::ranges::any_of(a, [&](const auto& item) {
    const auto other = b.find(item.first);
    return other != b.end() && overlap(item.second, other->second);
  });
}

}  // namespace

bool collide(const Footprint& a, const Footprint& b) {
  return overlap(a.writes, b.writes) || overlap(a.writes, b.reads) || overlap(a.reads, b.writes);
}

void add_written_blocks(const std::vector<ArrayWrites>& writes, BlockSets& blocks) {
  for (const ArrayWrites& array : writes) {
    for (const auto& [block, blob] : array.replaced) blocks[array.array].add(block);
    for (const auto& [block, patch] : array.patched) blocks[array.array].add(block);
  }
}

Access access_of(const ElementOp& op, const CallId& call) {
  Access access;
  if (op.kind == ElementOp::Kind::kRead) {
    access.footprint.reads[op.array].add(op.block);
  } else {
    access.call = call;
    access.footprint.writes[op.array].add(op.block);
  }
  return access;
}

}  // namespace tarn::blocks
