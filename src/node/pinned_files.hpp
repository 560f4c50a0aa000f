// The files that a worker has a Landlock rule for: those directly beside or above a hidden path.
// A rule holds its file, whose space is not freed until the worker ends.
#pragma once

#include <sys/types.h>

#include <vector>

#include "node/worker_launcher.hpp"

namespace tarn::node {

// Both functions may wait for the disk.
class PinnedFiles {
 public:
  // Those of a worker that starts now.
  static PinnedFiles find(const WorkerOptions& options, bool trusted);

  // Whether those that have lost their names take half as much as their disk has free. If there
  // are hundreds, it looks at the small ones only every few calls.
  bool hold_needed_space();

 private:
  struct File {
    os::Path path;
    dev_t disk = 0;
    ino_t inode = 0;
    std::uint64_t bytes = 0;  // When it last had its name.
  };

  std::vector<File> files_;
  std::size_t calls_ = 0;  // Since it last looked at all.
};

}  // namespace tarn::node
