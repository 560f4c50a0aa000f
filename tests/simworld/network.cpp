#include "simworld/network.hpp"

namespace tarn::sim {

void Network::heal() {
  cuts_.clear();
  isolated_.clear();
  loss = duplication = straggling = 0;
}

bool Network::passes(Site from, Site to) const {
  return from == to ||
         !(isolated_.contains(from) || isolated_.contains(to) || cuts_.contains({from, to}));
}

absl::InlinedVector<Duration, 2> Network::fate(Random& random, Site from, Site to,
                                               net::Lane lane) const {
  if (from == to) return {Duration{}};
  if (!passes(from, to) || random.chance(loss)) return {};
  absl::InlinedVector<Duration, 2> delays(random.chance(duplication) ? 2 : 1);
  for (Duration& delay : delays) {
    delay = random.delay(lane == net::Lane::kControl ? latency : 4 * latency);
    if (random.chance(straggling)) delay += random.between(Duration{}, straggler_delay);
  }
  return delays;
}

}  // namespace tarn::sim
