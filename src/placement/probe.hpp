// Decides how a loop gets at an array that it keeps missing, from its next few iterations.
#pragma once

#include <cstdint>
#include <span>

#include "placement/links.hpp"

namespace tarn::placement {

inline constexpr std::int64_t kProbedIterations = 64;

struct Probe {
  std::span<const std::uint32_t> missed;  // The block that each lacked, if it could be left there.
  double iteration_ns = 0;                // To get that far.
  bool calls = false;
  std::int64_t iterations_left = 0;  // On this worker.
  std::uint64_t blocks = 0;          // In the array.
  std::uint64_t block_bytes = 0;
  std::uint64_t spare_bytes = 0;  // For copies.
  bool is_on_disk = false;
};

enum class Movement : std::uint8_t {
  kCaseByCase,  // Each read or call is priced by itself.
  kCopyArray,
  kShipIterations,
};

// Whether so much is left that shipping iterations could pay for its rounds of messages.
bool is_worth_probing(std::int64_t iterations_left, bool is_on_disk);
Movement choose_movement(const Probe& probe, const Links& links);

}  // namespace tarn::placement
