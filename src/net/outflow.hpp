// What some links to other machines have really delivered. What they were given comes in bursts,
// and may wait for seconds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/link.hpp"

namespace tarn::net {

inline constexpr Duration kOutflowTick = std::chrono::milliseconds(20);

class Outflow {
 public:
  void sent_on(const Link& link);
  void forget(const Link& link) { busy_.erase(&link); }

  // Whether all had been delivered when the last sample was taken.
  bool is_idle() const { return busy_.empty(); }

  struct Sample {
    std::uint64_t bytes = 0;  // Since the last.
    std::size_t links = 0;    // That were in use.
    Duration queueing{};      // Their median.
  };
  Sample take_sample();

 private:
  absl::flat_hash_map<const Link*, std::uint64_t> busy_;  // With the bytes already counted.
};

}  // namespace tarn::net
