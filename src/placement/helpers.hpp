// Finds idle workers to take over the end of others' sweeps of the disk.
//
// It measures and predicts nothing. Once half of the workers have ended their sweep, each of the
// rest gives every range that it has not begun to one of those, or its fair part if they are few.
// It touches no clock or socket.
#pragma once

#include "base/scheduler.hpp"
#include "placement/load_report.hpp"

namespace tarn::placement {

// For one loop, or all of a convoy's.
class Helpers {
 public:
  // If it is `eager`, as for tests, one idle worker is enough, and it never waits.
  explicit Helpers(bool eager) : is_eager_(eager) {}

  // `age` is the launch's.
  std::vector<Help> assign(const LoadReport& report, Duration age);

 private:
  // No worker both gives and takes, so records are passed on only once.
  struct Role {
    bool gives = false;
    Duration since{};  // Its last assignment, which its next reports may not show.
  };

  bool may(NodeId node, bool give, Duration age) const;

  const bool is_eager_;
  std::map<NodeId, Role> roles_;
};

}  // namespace tarn::placement
