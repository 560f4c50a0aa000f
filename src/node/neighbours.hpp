// Finds the folders and keys of the other nodes on this machine, which workers must not read
// either.
#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "node/worker_launcher.hpp"

namespace tarn::node {

// A neighbour is a node that runs here, or ran while this one did, or whose folder is beside this
// one's. Any thread may use it.
class Neighbours {
 public:
  // What it finds is kept as links in `folder`, which is the node's own.
  Neighbours(os::Path folder, WorkerOptions options)
      : folder_(std::move(folder)), options_(std::move(options)) {}

  // Those of their paths that a worker could read, and that no earlier call gave. It may wait for
  // the disk.
  std::vector<os::Path> find_new();

 private:
  os::Path folder_;
  WorkerOptions options_;
  std::mutex mutex_;
  std::set<os::Path> known_;
  std::set<os::Path> examined_;  // The nodes' folders in /proc.
};

}  // namespace tarn::node
