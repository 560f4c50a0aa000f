// What one thread knows of the network. It outlasts loops.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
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
  };

  UnderWay begin(NodeId node);
  // `waited_ns` leaves out the time that the node held the request.
  void end(const UnderWay& mark, std::size_t bytes, double waited_ns);
  // For this thread's share of the link that its node has measured, or 0 if it has not.
  void set_rate(double ns_per_byte) { ns_per_byte_ = ns_per_byte; }

  double round_trip_ns() const { return round_trip_ns_.value(); }
  // What is left of it with no queues on the way.
  double least_round_trip_ns() const { return std::min(least_ns_, round_trip_ns()); }
  // Of this thread's traffic as a whole.
  double ns_per_byte() const { return is_timed() ? ns_per_byte_ : kCpuNsPerByte; }
  bool is_timed() const { return ns_per_byte_ > 0; }

 private:
  Average round_trip_ns_{200'000};
  double least_ns_ = std::numeric_limits<double>::infinity();
  std::vector<std::uint64_t> bytes_by_node_;
  double ns_per_byte_ = 0;
};

}  // namespace tarn::placement
