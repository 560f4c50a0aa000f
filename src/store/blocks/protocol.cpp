#include "store/blocks/protocol.hpp"

#include <charconv>
#include <string_view>

namespace tarn::blocks {
namespace {

constexpr std::string_view kHint = "; try node ";

}  // namespace

Status not_leader(GroupId group, std::optional<NodeId> leader) {
  Status status = fault(Code::kNotLeader, "this node can't answer for {}", name_of(group));
  if (leader) status.message += fmt::format("{}{}", kHint, number(*leader));
  return status;
}

std::optional<NodeId> leader_in(const Status& not_leader) {
  const std::string& text = not_leader.message;
  const std::size_t hint = text.rfind(kHint);
  if (not_leader.code != Code::kNotLeader || hint == std::string::npos) return std::nullopt;
  std::uint32_t node = 0;
  const auto parsed =
      std::from_chars(text.data() + hint + kHint.size(), text.data() + text.size(), node);
  if (parsed.ec != std::errc{}) return std::nullopt;
  return NodeId{node};
}

}  // namespace tarn::blocks
