// How a request names a launch, and the homes by which it was addressed.
#pragma once

#include <cstdint>
#include <tuple>

#include "net/transport.hpp"

namespace tarn::worker {

struct LaunchRef {
  std::uint64_t workspace = 0;
  std::uint32_t number = 0;
  std::uint8_t member = 0;
  // Of the homes by which the request was addressed. It is no part of which launch is meant.
  std::uint32_t epoch = 0;
  TARN_FIELDS(workspace, number, member, epoch)

  auto key() const { return std::tie(workspace, number, member); }
  auto operator<=>(const LaunchRef& other) const { return key() <=> other.key(); }
  bool operator==(const LaunchRef& other) const { return key() == other.key(); }
};

}  // namespace tarn::worker
