// Asks the probe worker to try something, so that tests learn what a worker can do.
#pragma once

#include <string>

#include "net/transport.hpp"

namespace tarn::node {

struct Probe {
  static constexpr net::Method kMethod = 699;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::string action;
  std::string argument;
  TARN_FIELDS(action, argument)
  using Reply = std::string;  // What it found, or "ok", or "refused".
};

}  // namespace tarn::node
