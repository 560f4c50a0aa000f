// Finds the folders and keys of other nodes, which workers must not read either.
#pragma once

#include <future>
#include <mutex>
#include <set>
#include <vector>

#include "node/worker_launcher.hpp"

namespace tarn::node {

// Otherwise the node expects no confined worker, and looks for neighbours only once one comes.
bool looks_from_the_start(const WorkerOptions& options);

// A neighbour is a node that runs on this machine, or ran while this one did, or whose folder lies
// where workers may read. Any thread may use it.
class Neighbours {
 public:
  // `folder` is the node's own. This starts to search what workers may read, and waits a few
  // seconds at most for the end of that.
  Neighbours(os::Path folder, WorkerOptions options);

  // Those of their paths that a worker could read, and that no earlier call gave. It may wait for
  // the disk.
  std::vector<os::Path> find_new();
  // Says that no worker can read these any longer. They are kept as links in the node's folder.
  void note_hidden(const std::vector<os::Path>& paths) const;

  // Waits until no running neighbour's workers can read this node's folder. It fails, naming the
  // neighbour, if that takes long.
  Status await_being_hidden() const;

 private:
  void search();

  os::Path folder_;
  WorkerOptions options_;
  std::mutex mutex_;
  std::vector<os::Path> searched_out_;  // Since the last find_new().
  std::set<os::Path> known_;
  std::set<os::Path> examined_;  // The nodes' folders in /proc.
  std::future<void> search_;
};

}  // namespace tarn::node
