#include "store/catalog/circles.hpp"

#include <algorithm>

#include "store/catalog/topology.hpp"

namespace tarn::catalog {
namespace {

// A lost node's work is to be shared in so many.
constexpr std::size_t kParts = 16;

// How a search came to a node.
struct Link {
  NodeId node{};
  std::size_t from = 0;
  GroupId group{};
};

}  // namespace

Circles::Circles(const std::vector<Group>& groups) {
  for (const Group& group : groups) led_[group.second.front()].push_back(group);
  for (const auto& [node, led] : led_) circles_[node] = measure(node);
}

std::vector<NodeId> Circles::narrow_circle_of(NodeId node) const {
  const Circle& circle = circles_.at(node);
  return circle.takers.size() < std::min(kParts + 1, led_.size()) ? circle.enclosed
                                                                  : std::vector<NodeId>{};
}

bool Circles::change_if_wider(Group one, Group other) {
  exchange(one);
  exchange(other);
  std::vector<std::pair<NodeId, Circle>> changed;
  std::size_t before = 0;
  std::size_t after = 0;
  for (const auto& [node, circle] : circles_) {
    if (!std::ranges::binary_search(circle.takers, one.second.front()) &&
        !std::ranges::binary_search(circle.takers, other.second.front()))
      continue;
    before += circle.takers.size();
    after += changed.emplace_back(node, measure(node)).second.takers.size();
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

// Each node that joins the circle takes one part, by the shortest chain of groups that can still
// carry one.
Circles::Circle Circles::measure(NodeId node) const {
  const std::size_t parts_in_group = (kParts - 1) / led_.at(node).size() + 1;
  absl::flat_hash_map<GroupId, std::size_t> carried;
  Circle circle{.takers = {node}};
  std::vector<Link> links{{node}};
  for (std::size_t next = 0; next < links.size() && circle.takers.size() <= kParts;) {
    const NodeId reached = links[next].node;
    if (!contains(circle.takers, reached)) {
      circle.takers.push_back(reached);
      bool is_full = false;
      for (std::size_t link = next; link > 0; link = links[link].from)
        is_full |= ++carried[links[link].group] == parts_in_group;
      if (is_full) {
        links.resize(1);
        next = 0;
        continue;
      }
    }
    if (const auto led = led_.find(reached); led != led_.end()) {
      for (const auto& [group, replicas] : led->second) {
        for (const NodeId follower : replicas) {
          if (std::ranges::count(links, follower, &Link::node) == 0 &&
              carried[group] < parts_in_group)
            links.push_back({follower, next, group});
        }
      }
    }
    ++next;
  }
  for (const Link& link : links) circle.enclosed.push_back(link.node);
  std::ranges::sort(circle.takers);
  return circle;
}

}  // namespace tarn::catalog
