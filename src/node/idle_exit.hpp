// Ends the nodes of a cluster that a program started for itself, once no program uses it.
#pragma once

#include <functional>

#include "base/os/file.hpp"
#include "base/scheduler.hpp"

namespace tarn::node {

// A client need not be connected to every node, so the nodes share a file. Each holds a lock on it
// while it has a client. If the file is not empty, the cluster has been told to stay up.
class IdleExit {
 public:
  // Calls `exit` once no node has had a client for two seconds, and `tidy` a few times in the
  // last of them. It must outlive the loop's last task.
  IdleExit(Scheduler& scheduler, os::Descriptor shared_file, std::function<bool()> has_clients,
           Task tidy, Task exit);

  // A client was here, perhaps too briefly to be seen.
  void note_use();

 private:
  void tick();

  Scheduler& scheduler_;
  os::Descriptor shared_file_;
  std::function<bool()> has_clients_;
  Task tidy_;
  Task exit_;
  bool used_since_tick_ = true;
  int idle_ticks_ = 0;
};

}  // namespace tarn::node
