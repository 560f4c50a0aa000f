// Shows a disk that hangs under workers' files, while the node itself has nothing to write.
#pragma once

#include <memory>

#include "base/os/file.hpp"
#include "base/scheduler.hpp"
#include "store/storage/stopwatch.hpp"

namespace tarn::node {

// Workers can't be asked, as a user's program could then have any node replaced. So the node times
// a write of its own beside theirs. It is used on the loop, and must outlive its last task.
class DiskPulse {
 public:
  DiskPulse(Scheduler& loop, const os::Path& workers_folder);

  // Call it a few times a second while there are workers. Every few calls make one write.
  void tick(const std::shared_ptr<storage::Stopwatch>& watch);

 private:
  Scheduler& loop_;
  const os::Path file_;
  int ticks_ = 0;  // Since the last write ended.
};

}  // namespace tarn::node
