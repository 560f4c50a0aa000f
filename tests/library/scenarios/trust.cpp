#include "trust.hpp"

#include "caller/library/runtime.hpp"

namespace tarn::scenario {

void trust_nodes(std::optional<int> except) {
  loops::Program& program = library::program("trust_nodes");
  const auto map = program.connection->map();
  std::set<NodeId> nodes;
  for (const catalog::Member& member : map->members)
    if (static_cast<int>(number(member.id)) != except) nodes.insert(member.id);
  program.calls.trust(std::move(nodes));
}

}  // namespace tarn::scenario
