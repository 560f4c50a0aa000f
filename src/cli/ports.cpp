#include "cli/ports.hpp"

#include <algorithm>
#include <thread>

#include "cli/connection.hpp"
#include "node/admin_protocol.hpp"

namespace tarn::cli {

std::vector<config::Node> nodes_locked_out(const LocalCluster& local,
                                           const config::Cluster& cluster,
                                           const std::vector<NodeId>& wanted) {
  using namespace std::chrono_literals;
  std::vector<config::Node> nodes = cluster.nodes;
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  while (true) {
    std::erase_if(nodes, [&](const config::Node& node) {
      return (!wanted.empty() && std::ranges::count(wanted, node.id) == 0) ||
             local.process_of(node.id) || !is_port_taken(node);
    });
    if (nodes.empty() || std::chrono::steady_clock::now() > deadline) return nodes;
    std::this_thread::sleep_for(20ms);
  }
}

Status locked_out(const LocalCluster& local, const config::Node& node) {
  return fault(
      Code::kBusy,
      "node {} cannot listen, as another process has port {}, perhaps a node of a copy of this "
      "folder. Stop that process; or run `tarn down --dir {}`, and give the node a free port in {}",
      number(node.id), node.port, local.folder().string(), local.config_file().string());
}

Status check_no_port_is_shared(const LocalCluster& local, const config::Cluster& cluster) {
  const os::Path record = local.folder() / ".last-ports";
  if (const auto last = Connection::open(record); last.ok()) {
    if ((*last)->cluster().nodes == cluster.nodes) return {};
    std::vector<NodeId> moved;
    std::optional<config::Node> kept;
    for (const config::Node& old : (*last)->cluster().nodes) {
      const auto same = std::ranges::find(cluster.nodes, old.port, &config::Node::port);
      if (same == cluster.nodes.end()) {
        moved.push_back(old.id);
      } else {
        kept = *same;
      }
    }
    for (const auto& [node, reply] : (*last)->ask_each(moved, node::CheckFolder{})) {
      if (!kept || reply.status().reason != Reason::kOtherCopy) continue;
      return fault(
          Code::kBusy,
          "node {} still has port {}, as it does in a copy of this folder that is running. "
          "That copy's users could write here by mistake, so give every node a new port "
          "in {}",
          number(kept->id), kept->port, local.config_file().string());
    }
  }
  // A cluster must start on a full disk too.
  std::ignore = config::write_cluster(record, cluster);
  return {};
}

Result<std::vector<ReservedPort>> change_ports(const LocalCluster& local, config::Cluster cluster) {
  auto ports = reserve_ports(cluster.nodes.size());
  if (!ports.ok()) return ports;
  for (std::size_t k = 0; k < ports->size(); ++k) cluster.nodes[k].port = (*ports)[k].port;
  if (Status written = config::write_cluster(local.config_file(), cluster); !written.ok())
    return written;
  return ports;
}

}  // namespace tarn::cli
