// A model of a cluster in which one step is run. The machine and its table of nodes are the shipped
// ones, and all else is drawn from a seed.
#pragma once

#include <set>
#include <vector>

#include "caller/recovery/machine.hpp"
#include "simworld/random.hpp"

namespace tarn::recovery {

struct Fault {
  enum class Kind : std::uint8_t {
    // These strike once.
    kKill,
    kOthersCrash,  // Of another thread's body.
    kSnapshotLost,
    kRivalWrite,
    kLostCommit,  // Its reply never comes.
    // These last.
    kNodeDown,
    kWorkerPaused,
    kCutOff,  // The node answers the program, but no other node.
    kSplit,   // No choice of homes helps.
    kOutage,
    kBadDisk,
  };
  Kind kind{};
  NodeId node{};
  Time from{};
  Time until = Time::max();
};

enum class Body : std::uint8_t { kSound, kCrashes, kStalls };

struct Scenario {
  std::uint32_t nodes = 3;
  Duration work{};  // Of one try.
  Body body = Body::kSound;
  std::vector<Fault> faults;
  bool has_other_thread = false;  // Whose recovery may hold this one up to an outage's end.
};

struct Ending {
  Status status;
  Time at{};
  int tries = 0;
  int commits = 0;
  std::size_t most_passed_over = 0;  // At once, of nodes that were answering.
  std::set<Cause> causes;
};

inline constexpr Duration kUsualPatience = std::chrono::seconds(3);

// Gives kLimit if the step has not ended after a simulated day, or very many tries.
Ending simulate(const Scenario& scenario, sim::Random& random);

}  // namespace tarn::recovery
