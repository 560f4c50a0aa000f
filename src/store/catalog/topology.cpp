#include "store/catalog/topology.hpp"

#include <algorithm>
#include <map>
#include <string_view>

namespace tarn::catalog {

Topology::Topology(const std::vector<Member>& members) {
  std::map<std::string_view, std::size_t> machines;
  std::map<std::string_view, std::size_t> racks;
  for (const Member& member : members) {
    sites_[member.id] = {machines.try_emplace(member.machine, machines.size()).first->second,
                         racks.try_emplace(member.rack, racks.size()).first->second};
  }
  machines_ = machines.size();
  racks_ = racks.size();
}

bool Topology::may_join(NodeId node, const std::vector<NodeId>& others) const {
  return std::ranges::none_of(others, [&](NodeId other) {
    return other == node || (machines_ > 1 && sites_.at(other).machine == sites_.at(node).machine);
  });
}

std::size_t Topology::rack_mates(NodeId node, const std::vector<NodeId>& others) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      others, [&](NodeId other) { return sites_.at(other).rack == sites_.at(node).rack; }));
}

}  // namespace tarn::catalog
