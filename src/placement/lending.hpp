// Decides how many of a loop's iterations a node that is behind gives to one that has finished.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tarn::placement {

struct Pace {
  std::int64_t started = 0;  // The iterations that the node has kept and started,
  std::int64_t left = 0;     // and those that nobody has.
  double elapsed_ns = 0;
  double cpu_ns = 0;  // Of all its threads.
  std::uint32_t borrowers = 0;
  double round_trip_ns = 0;
};

// Zero if the node is about to finish, or if sending an iteration's data and taking its writes back
// would cost it about as much as running it. Loans shrink towards the end, so that all end
// together.
inline std::int64_t iterations_to_lend(const Pace& pace) {
  constexpr double kLeastIterationNs = 150;
  // A loan takes several round trips, and its writes several more.
  const double least_left_ns = 20e6 + 20 * pace.round_trip_ns;
  constexpr double kLoanNs = 25e6;
  if (pace.started == 0 || pace.left == 0) return 0;
  const auto started = static_cast<double>(pace.started);
  const auto left = static_cast<double>(pace.left);
  const double iteration_ns = pace.cpu_ns / started;
  if (iteration_ns < kLeastIterationNs || left * pace.elapsed_ns / started < least_left_ns)
    return 0;
  return 1 +
         static_cast<std::int64_t>(std::min(kLoanNs / iteration_ns, left / (pace.borrowers + 2)));
}

// Asking around costs a little, so a node does it seldom unless its threads are kept from running.
inline double ns_until_review(const Pace& pace, std::uint32_t threads) {
  const bool is_hindered = pace.cpu_ns < 0.6 * pace.elapsed_ns * threads;
  return std::clamp(pace.elapsed_ns / (is_hindered ? 16 : 3), 15e6, 1e9);
}

}  // namespace tarn::placement
