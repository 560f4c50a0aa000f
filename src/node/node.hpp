// A node as a process: the store's server on real sockets and a real disk, and its workers.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/os/file.hpp"

namespace tarn::node {

// A relative path moves along with the working folder, if that is renamed.
struct NodeOptions {
  os::Path cluster_file;
  NodeId id{};
  os::Path folder;  // For all the node's state. It is made if it is missing.
  // These three replace the values in `cluster_file`.
  std::optional<std::uint32_t> threads;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> disk_bytes;
  bool own_cores = false;  // All the cluster's nodes are on this machine, and divide its cores.
  bool one_user = false;   // See WorkerOptions.
  std::vector<os::Path> readable;       // For workers, beyond the system's own files.
  std::vector<std::string> user_reads;  // See WorkerOptions.
  std::vector<std::string> user_writes;
  std::string metrics;  // If set, the HOST:PORT at which to serve them.
  os::Path pid_file;    // If set, it is locked for as long as the node lives.
  os::Path idle_file;   // If set, see IdleExit.
};

// Serves until SIGTERM or SIGINT, and then ends the process: to a node's data, stopping is the same
// as crashing. After SIGTERM it first hands over its leads, and lets open steps save. Returns only
// if the node can't start, or has lost its store.
Status run_node(const NodeOptions& options);

}  // namespace tarn::node
