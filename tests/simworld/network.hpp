// What a simulated network does to each message.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstdint>
#include <set>
#include <utility>

#include "base/ids.hpp"
#include "net/transport.hpp"
#include "simworld/random.hpp"

namespace tarn::sim {

// A place on the network. A node keeps its site when it restarts, and each client has its own.
enum class Site : std::uint64_t {};

inline Site site_of(NodeId node) { return Site{number(node)}; }

class Network {
 public:
  // These may be changed at any time. Every message has its own delay, so they are reordered.
  Duration latency = std::chrono::microseconds(200);
  double loss = 0;
  double duplication = 0;
  double straggling = 0;  // The chance that a message takes up to `straggler_delay` longer.
  Duration straggler_delay = std::chrono::seconds(3);

  // Loses all that `from` sends to `to`, and nothing in the other direction.
  void cut(Site from, Site to) { cuts_.emplace(from, to); }
  void mend(Site from, Site to) { cuts_.erase({from, to}); }
  // Loses all that the site sends to others, and all that they send to it.
  void isolate(Site site) { isolated_.insert(site); }
  void rejoin(Site site) { isolated_.erase(site); }
  // Ends all cuts, isolation, loss, duplication and straggling.
  void heal();

  bool passes(Site from, Site to) const;

  // The delay of each copy of a message that will arrive.
  absl::InlinedVector<Duration, 2> fate(Random& random, Site from, Site to, net::Lane lane) const;

 private:
  std::set<std::pair<Site, Site>> cuts_;
  std::set<Site> isolated_;
};

}  // namespace tarn::sim
