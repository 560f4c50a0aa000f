// Finds workers to take over the end of others' sweeps of the disk.
//
// A late worker's *neighbours*, whose disks have its blocks too, come first. Any other helper must
// be sent the blocks by one of those, and helps only once it is idle. Each takes a few ranges at a
// time, so a wrong estimate costs little, and the next report corrects it. It touches no clock or
// socket.
#pragma once

#include <set>

#include "base/scheduler.hpp"
#include "placement/load_report.hpp"

namespace tarn::placement {

// For one loop, or all of a convoy's.
class Helpers {
 public:
  using Neighbours = std::set<std::pair<NodeId, NodeId>>;  // Each follows a home.

  // If it is `eager`, as for tests, it hands over even what would soon be done.
  explicit Helpers(bool eager, Neighbours neighbours = {})
      : is_eager_(eager), neighbours_(std::move(neighbours)) {}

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
  const Neighbours neighbours_;
  std::map<NodeId, Role> roles_;
};

}  // namespace tarn::placement
