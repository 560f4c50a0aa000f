// What one thread has measured of the network. It outlasts loops.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "placement/average.hpp"

namespace tarn::placement {

// The processor's time to send and receive a byte, however quick the link.
inline constexpr double kCpuNsPerByte = 1.2;

class Links {
 public:
  // An exchange under way.
  struct UnderWay {
    NodeId node{};
    std::uint64_t from_node = 0;  // The bytes of the exchanges that had ended when it began.
    std::uint64_t from_all = 0;
  };

  UnderWay begin(NodeId node);
  struct Timing {
    std::size_t bytes = 0;
    double waited_ns = 0;  // It leaves out
    double held_ns = 0;    // the time that the node held the request.
    double callers = 1;    // How many nodes probably send that one as much.
  };
  void end(const UnderWay& mark, const Timing& timing);
  // Another node's rate serves until this thread has timed its own.
  void hear_of(double ns_per_byte) {
    if (timings_ == 0) ns_per_byte_ = ns_per_byte;
  }

  double round_trip_ns() const { return round_trip_ns_.value(); }
  // What is left of it with no queues on the way.
  double least_round_trip_ns() const { return std::min(least_ns_, round_trip_ns()); }
  // Of this thread's traffic as a whole.
  double ns_per_byte() const { return ns_per_byte_.value_or(kCpuNsPerByte); }
  bool is_timed() const { return ns_per_byte_.has_value(); }

 private:
  Average round_trip_ns_{200'000};
  double least_ns_ = std::numeric_limits<double>::infinity();
  std::uint64_t bytes_ = 0;  // Of the exchanges that have ended.
  std::vector<std::uint64_t> bytes_by_node_;
  std::array<double, 9> recent_ns_per_byte_{};
  std::size_t timings_ = 0;
  std::optional<double> ns_per_byte_;
};

}  // namespace tarn::placement
