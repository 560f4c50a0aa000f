// What one thread has measured of the network. It outlasts loops.
#pragma once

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
  struct Mark {
    NodeId node{};
    std::uint64_t from_node = 0;  // The bytes of the exchanges that had ended when it began.
    std::uint64_t from_all = 0;
  };

  Mark begin(NodeId node);
  // `waited_ns` leaves out the time that the node held the request.
  void end(const Mark& mark, std::size_t bytes, double waited_ns);

  double round_trip_ns() const { return round_trip_ns_.value(); }
  // What is left of it with no queues on the way.
  double least_round_trip_ns() const { return std::min(least_ns_, round_trip_ns()); }
  // Of this thread's traffic as a whole.
  double ns_per_byte() const { return all_.ns_per_byte.value(); }
  // Of its traffic with one node, while it also talks to `peers` - 1 others.
  double ns_per_byte(NodeId node, double peers) const;

 private:
  struct Flow {
    std::uint64_t bytes = 0;
    Average ns_per_byte{kCpuNsPerByte};
  };

  Average round_trip_ns_{200'000};
  double least_ns_ = std::numeric_limits<double>::infinity();
  Flow all_;
  std::vector<Flow> by_node_;
};

}  // namespace tarn::placement
