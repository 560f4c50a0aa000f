// Knows when the disk has refused a worker for lack of room. The store can't see that if a quota is
// the cause, since a quota does not show in the free space that the file system gives.
#pragma once

#include <vector>

#include "base/os/file.hpp"
#include "net/transport.hpp"

namespace tarn::node {

// From a worker to its node. It keeps what it has on the disk until the reply, so that the node can
// see for itself.
struct DiskRefused {
  static constexpr net::Method kMethod = 503;
  static constexpr net::Lane kLane = net::Lane::kControl;
  TARN_FIELDS()
  using Reply = Nothing;
};

// It is used on the loop, and must outlive the loop's last task.
class DiskShortage {
 public:
  DiskShortage(Scheduler& loop, const os::Path& workers_folder);

  // The node itself has been refused.
  void note();
  // A worker says that it has. Its word must not cost others their deleted arrays, so this tries
  // to take some room too.
  void check(Task then);
  bool is_recent() const { return loop_.now() < recent_until_; }

 private:
  Scheduler& loop_;
  const os::Path file_;
  std::vector<Task> waiting_;
  Time recent_until_{};
};

}  // namespace tarn::node
