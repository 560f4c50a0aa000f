#include "store/blocks/protocol.hpp"

#include <charconv>

namespace tarn::blocks {

Status not_leader(GroupId group, std::optional<NodeId> leader) {
  Status status = fault(Code::kNotLeader, "this node can't answer for {}", name_of(group));
  if (!leader) return status;
  status.subject = std::to_string(number(*leader));
  status.message += "; try node " + status.subject;
  return status;
}

std::optional<NodeId> leader_in(const Status& not_leader) {
  const std::string& text = not_leader.subject;
  std::uint32_t node = 0;
  if (not_leader.code != Code::kNotLeader ||
      std::from_chars(text.data(), text.data() + text.size(), node).ec != std::errc{})
    return std::nullopt;
  return NodeId{node};
}

std::optional<ArrayId> mark_in(const Written& wrote) {
  for (const auto& [array, then] : wrote)
    if (then == kStepMark) return array;
  return std::nullopt;
}

void Succession::apply_to(Written& wrote, Spread& spread) const {
  if (!mark_in(wrote)) return;  // Nothing proves that its values came from theirs.
  for (const ArrayId forebear : forebears) {
    auto item = wrote.extract(forebear);
    if (item.empty()) continue;
    wrote[array] = std::move(item.mapped());
    const auto before = spread.extract(forebear);
    spread[array] = before && before.mapped().empty() ? RangeSet{} : groups;  // It was overwritten.
  }
}

}  // namespace tarn::blocks
