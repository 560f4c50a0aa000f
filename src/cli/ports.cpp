#include "cli/ports.hpp"

#include <algorithm>
#include <thread>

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

Result<std::vector<ReservedPort>> change_ports(const LocalCluster& local, config::Cluster cluster) {
  auto ports = reserve_ports(cluster.nodes.size());
  if (!ports.ok()) return ports;
  for (std::size_t k = 0; k < ports->size(); ++k) cluster.nodes[k].port = (*ports)[k].port;
  if (Status written = config::write_cluster(local.config_file(), cluster); !written.ok())
    return written;
  return ports;
}

}  // namespace tarn::cli
