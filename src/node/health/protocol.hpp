// How the view of slow nodes is made and spread.
#pragma once

#include "net/transport.hpp"
#include "placement/health.hpp"

namespace tarn::health {

// From each node to the catalog's leader, twice a second, or less often on one machine.
struct Report {
  static constexpr net::Method kMethod = 570;
  static constexpr net::Lane kLane = net::Lane::kControl;
  static constexpr GroupId group = kCatalogGroup;
  struct Reply {
    placement::UsualRates usual;
    std::optional<placement::Health> health;  // If it is newer than `known`.
    bool times_link = false;                  // Whether the node is to time its machine's link.
    TARN_FIELDS(usual, health, times_link)
  };
  placement::Measurements measurements;
  placement::Health known;  // A new judge may not have heard the last word of the old one.
  TARN_FIELDS(measurements, known)
};

// From the judge to the catalog's other replicas, so that it comes before any handover that it
// causes. And to nodes that are set aside, which may give up on the replies to their reports.
struct Announce {
  static constexpr net::Method kMethod = 572;
  static constexpr net::Lane kLane = net::Lane::kControl;
  placement::Health health;
  TARN_FIELDS(health)
};

// To any node. The reply comes once its view is newer than `known`, or after a few seconds.
struct AwaitHealth {
  static constexpr net::Method kMethod = 571;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = placement::Health;
  decltype(placement::Health::version) known;
  TARN_FIELDS(known)
};

}  // namespace tarn::health
