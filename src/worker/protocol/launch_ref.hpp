// How a request names a launch.
#pragma once

#include <compare>
#include <cstdint>

#include "net/transport.hpp"

namespace tarn::worker {

struct LaunchRef {
  std::uint64_t workspace = 0;
  std::uint32_t number = 0;
  std::uint8_t member = 0;
  TARN_FIELDS(workspace, number, member)

  auto operator<=>(const LaunchRef&) const = default;
};

}  // namespace tarn::worker
