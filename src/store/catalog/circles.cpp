#include "store/catalog/circles.hpp"

#include <algorithm>

#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

// One of so many costs the others a sixteenth more.
constexpr std::size_t kWideEnough = 17;

}  // namespace

Circles::Circles(const std::vector<Group>& groups) {
  for (const Group& group : groups) led_[group.second.front()].push_back(group);
  for (const auto& [node, led] : led_) circles_[node] = measure(node);
}

std::vector<NodeId> Circles::narrow_circle_of(NodeId node) const {
  const std::vector<NodeId>& circle = circles_.at(node).narrowest;
  return circle.size() < std::min(kWideEnough, led_.size()) ? circle : std::vector<NodeId>{};
}

bool Circles::change_if_wider(Group one, Group other) {
  exchange(one);
  exchange(other);
  std::vector<std::pair<NodeId, Circle>> changed;
  std::size_t before = 0;
  std::size_t after = 0;
  for (const auto& [node, circle] : circles_) {
    if (!std::ranges::binary_search(circle.seen, one.second.front()) &&
        !std::ranges::binary_search(circle.seen, other.second.front()))
      continue;
    before += circle.width;
    after += changed.emplace_back(node, measure(node)).second.width;
  }
  if (after <= before) {
    exchange(one);
    exchange(other);
    return false;
  }
  for (auto& [node, circle] : changed) circles_[node] = std::move(circle);
  return true;
}

void Circles::exchange(Group& group) {
  std::swap(group, *std::ranges::find(led_.at(group.second.front()), group.first, &Group::first));
}

Circles::Circle Circles::measure(NodeId node) const {
  std::vector<GroupId> ways;
  const std::vector<NodeId> whole = reach(node, std::nullopt, &ways);
  Circle circle{whole, whole.size(), whole};
  if (led_.at(node).size() == 1) ways.clear();
  for (const GroupId way : ways) {
    std::vector<NodeId> rest = reach(node, way, nullptr);
    for (const NodeId other : rest)
      if (!contains(circle.seen, other)) circle.seen.push_back(other);
    if (rest.size() < circle.narrowest.size()) circle.narrowest = std::move(rest);
  }
  circle.width += circle.narrowest.size();
  std::ranges::sort(circle.seen);
  return circle;
}

// `ways` gets the groups by which it first came to some node.
std::vector<NodeId> Circles::reach(NodeId node, std::optional<GroupId> without,
                                   std::vector<GroupId>* ways) const {
  std::vector<NodeId> nodes{node};
  nodes.reserve(kWideEnough);
  for (std::size_t next = 0; next < nodes.size(); ++next) {
    const auto found = led_.find(nodes[next]);
    if (found == led_.end()) continue;
    for (const auto& [group, replicas] : found->second) {
      for (const NodeId follower : replicas) {
        if (group == without || contains(nodes, follower)) continue;
        nodes.push_back(follower);
        if (ways != nullptr && (ways->empty() || ways->back() != group)) ways->push_back(group);
        if (nodes.size() == kWideEnough) return nodes;
      }
    }
  }
  return nodes;
}

}  // namespace tarn::catalog
