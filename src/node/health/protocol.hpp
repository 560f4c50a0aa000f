// How the view of slow nodes is made and spread. Only a cluster of several machines has one.
#pragma once

#include "net/transport.hpp"
#include "placement/health.hpp"

namespace tarn::health {

// From each node to the catalog's leader, twice a second.
struct Report {
  static constexpr net::Method kMethod = 570;
  static constexpr net::Lane kLane = net::Lane::kControl;
  static constexpr GroupId group = kCatalogGroup;
  struct Reply {
    placement::UsualRates usual;
    std::optional<placement::Health> health;  // If it is newer than `known`.
    TARN_FIELDS(usual, health)
  };
  placement::Measurements measurements;
  decltype(placement::Health::version) known;
  TARN_FIELDS(measurements, known)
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
