// The folder and the processes of a cluster that `tarn up` runs on this machine.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/os/file.hpp"
#include "net/config/cluster.hpp"

namespace tarn::cli {

class LocalCluster {
 public:
  explicit LocalCluster(const os::Path& folder);
  static LocalCluster around(const os::Path& cluster_file) {
    return LocalCluster(cluster_file.parent_path());
  }

  const os::Path& folder() const { return folder_; }
  os::Path config_file() const { return folder_ / "cluster.toml"; }
  os::Path node_folder(NodeId node) const;
  os::Path log_file(NodeId node) const { return node_folder(node) / "node.log"; }

  // Waits until no other command is starting or stopping nodes, and keeps it so while it is held.
  Result<os::Descriptor> lock() const;

  // A node locks its pid file and its folder's mark, and the kernel names the holder. So a stale
  // file names nobody, whatever number it holds. It is 0 for a process that can't be named.
  std::optional<pid_t> process_of(NodeId node) const;
  // The nodes that have a pid file or a folder here. This doesn't need cluster.toml.
  std::vector<NodeId> nodes_present() const;

  // Whether nodes started from now on exit once no program uses the cluster. False also makes the
  // running ones stay.
  Status set_while_used(bool while_used) const;

  Status make_node_folder(NodeId node) const { return os::make_folder(node_folder(node)); }
  // Starts a node as a child that is detached from this process's terminal and pipes.
  Result<pid_t> start(NodeId node) const;
  // Returns once the nodes are gone, and gives how many were running.
  Result<std::size_t> stop(const std::vector<NodeId>& nodes) const;

 private:
  os::Path pid_file(NodeId node) const;
  os::Path idle_file() const { return folder_ / "while-used"; }

  os::Path folder_;
};

// A loopback port that stays free for a node for as long as this is held.
struct ReservedPort {
  std::uint16_t port = 0;
  os::Descriptor hold;
};

// The ports are outside the range that the system gives to outgoing connections, which would
// otherwise take a node's port while it is down.
Result<std::vector<ReservedPort>> reserve_ports(std::size_t count);

// Whether some process listens where the node would.
bool is_port_taken(const config::Node& node);

}  // namespace tarn::cli
