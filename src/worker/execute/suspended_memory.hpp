// Bounds the memory that one thread's suspended iterations hold: their stacks, what they have
// allocated, and their writes.
//
// New iterations start only while all would fit the room if each came to hold as much as any has
// lately. Those that have started may still grow, so beyond twice the room none is suspended. One
// always may be, however large.
#pragma once

#include <algorithm>
#include <utility>

#include "worker/execute/fiber.hpp"

namespace tarn::worker {

class SuspendedMemory {
 public:
  // Here `count` is how many are suspended, and `bytes` what one holds beside its stack.
  bool has_room(std::size_t count, std::size_t room) const {
    return count == 0 ||
           fits(std::max(bytes_, count * std::max(largest_, largest_before_)), room, 1);
  }
  bool admits(std::size_t bytes, std::size_t count, std::size_t room) {
    largest_ = std::max(largest_, bytes);
    return count == 0 || fits(bytes_ + bytes, room, 2);
  }

  void add(std::size_t bytes, std::size_t count) {
    bytes_ += bytes;
    largest_ = std::max(largest_, bytes);
    if (++added_ < kShortestPeriod + kTurnsPerPeriod * count) return;
    added_ = 0;
    largest_before_ = std::exchange(largest_, 0);
  }
  void remove(std::size_t bytes) { bytes_ -= bytes; }

 private:
  // The stacks are those of all the thread's launches, and take a chunk for each worker waited for.
  static bool fits(std::size_t bytes, std::size_t room, std::size_t times) {
    constexpr std::size_t kLeastForStacks = std::size_t{4} << 20;
    return bytes < times * room &&
           Fibers::parked_bytes() + bytes < times * std::max(room, kLeastForStacks);
  }

  // "Lately" is this period and the last, counted in suspensions.
  static constexpr std::size_t kShortestPeriod = 256;
  static constexpr std::size_t kTurnsPerPeriod = 4;

  std::size_t bytes_ = 0;
  std::size_t largest_ = 0;
  std::size_t largest_before_ = 0;
  std::size_t added_ = 0;
};

}  // namespace tarn::worker
