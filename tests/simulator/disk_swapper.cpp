#include "simulator/disk_swapper.hpp"

#include "store/catalog/placement.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

void DiskSwapper::start() {
  world_.after(world_.random().between(0s, 3s), [this] { replace_next(); });
}

void DiskSwapper::replace_next() {
  if (stopped_) return;
  const std::vector<catalog::Member>& members = cluster_.map().members;
  const NodeId node = members[turn_++ % members.size()].id;
  ledger_.reach("fault: disk replaced in turn");
  spdlog::info("FAULT: the disk of node {} is replaced", number(node));
  cluster_.crash(node, true);
  cluster_.disk(node).wipe();
  cluster_.start(node);
  await_up(node);
}

void DiskSwapper::await_up(NodeId node) {
  if (stopped_) return;
  server::Server* const server = cluster_.server(node);
  const bool is_up = server != nullptr && server->status().incomplete.empty();
  if (!is_up && catalog::find_member(cluster_.map(), node) != nullptr)
    return world_.after(5ms, [this, node] { await_up(node); });
  // Now and then the callers are given time to get some work done.
  world_.random().chance(0.25) ? start() : replace_next();
}

}  // namespace tarn::sim
