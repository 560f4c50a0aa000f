// Finds idle workers to take over the end of others' sweeps of the disk.
//
// Only a worker that has ended its own sweep helps, and it takes a few ranges at a time from
// whoever has longest to go. So a wrong estimate costs little, and the next report corrects it. It
// touches no clock or socket.
#pragma once

#include "base/scheduler.hpp"
#include "placement/load_report.hpp"

namespace tarn::placement {

// For one loop, or all of a convoy's.
class Helpers {
 public:
  // If it is `eager`, as for tests, it hands over even what would soon be done.
  explicit Helpers(bool eager) : is_eager_(eager) {}

  // The report was `asked` for at that age of the launch.
  std::vector<Help> assign(const LoadReport& report, Duration asked, Duration age);

 private:
  // No worker both gives and takes, so records are passed on only once.
  struct Role {
    bool gives = false;
    Duration shown_from{};  // Reports that were asked for earlier may not show its last assignment.
  };

  bool may(NodeId node, bool give, Duration asked) const;

  const bool is_eager_;
  std::map<NodeId, Role> roles_;
};

}  // namespace tarn::placement
