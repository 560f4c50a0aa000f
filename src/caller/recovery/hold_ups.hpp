// The one rule that gives up a node which still answers: all others have been seen to wait for it
// for as long as doing without it would take.
//
// It is told what the workers were doing at some instants, and has no thread, clock or socket.
// docs/internals/slow-machines.md gives the reasoning.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/scheduler.hpp"
#include "placement/stance.hpp"

namespace tarn::recovery {

using placement::Stance;

// All of a workspace's workers, at about one instant.
struct Look {
  Time at{};
  Duration span{};                                  // Of the program's wait, that it stands for.
  std::map<NodeId, std::optional<Stance>> stances;  // Empty for one that has not answered.
  // Nodes that another try would leave out. To do without any other would gain nothing, since its
  // work may simply be more.
  std::set<NodeId> doubted;
  std::set<NodeId> owing;  // Those of them whose replies are all that some wait still lacks.
};

struct HoldUp {
  NodeId node{};
  Duration waited{};
};

class HoldUps {
 public:
  // Even work that has just begun takes this long to set up again.
  static constexpr Duration kLeastWait = std::chrono::milliseconds(300);

  // Gives the node to give up, if there is one. `spent` is how long the work has taken that would
  // be done again, with the waits. `least` is as Lessons::least_hold_up.
  std::optional<HoldUp> note(const Look& look, Duration spent, Duration least);

  // The wait is known to within a small part of what may be allowed.
  static Duration between_looks(Duration spent, Duration least);

 private:
  struct Account {
    Time seen{};
    std::optional<std::pair<Time, std::int64_t>> processor_ns;  // At its latest answer.
    // How long it has had work, and for how much of that each worker had something to do.
    Duration unfinished{};
    std::map<NodeId, Duration> occupied;

    double take_computing_share(const Stance& stance, Time now);
    Duration waited() const;
  };

  std::map<NodeId, Account> accounts_;
};

}  // namespace tarn::recovery
