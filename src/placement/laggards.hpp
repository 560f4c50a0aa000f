// Finds when a loop that ships its iterations, or a convoy, had better be resumed with other homes.
//
// Scouting an iteration or running a record is the same work on every node, so the time that it
// takes shows a node's speed, however much work the node has. A slow node is left to carry on until
// it has lost as much time as resuming would, so that a brief spell costs no more than itself. It
// touches no clock or socket.
#pragma once

#include <optional>

#include "placement/load_report.hpp"

namespace tarn::placement {

class Laggards {
 public:
  using Speeds = std::map<NodeId, double>;  // Of a thread. The usual node's is 1.

  void note(std::uint8_t member, const LoadReport& report);

  Speeds speeds() const;
  // Whether a node has lost that much, and has enough left. `stake_ns` would have to be replayed.
  bool are_worth_resuming(double elapsed_ns, double stake_ns) const;

 private:
  // For each of a node's threads. All but the first are what the usual node would take.
  struct Work {
    double taken_ns = 0;
    double done_ns = 0;
    double scouted_ns = 0;
    double left_ns = 0;

    double speed() const { return taken_ns > 0 ? done_ns / taken_ns : 1; }
  };

  std::map<NodeId, Work> work() const;

  std::map<std::uint8_t, std::vector<WorkerLoad>> members_;
};

}  // namespace tarn::placement
