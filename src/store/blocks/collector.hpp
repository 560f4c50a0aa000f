// Reclaims the memory and disk that one replica no longer needs.
#pragma once

#include <deque>
#include <memory>

#include "store/blocks/replica.hpp"

namespace tarn::blocks {

class Collector : public std::enable_shared_from_this<Collector> {
 public:
  explicit Collector(std::shared_ptr<Replica> replica) : replica_(std::move(replica)) {}

  void tick();
  // Collects with only a tick's grace.
  void hurry();

 private:
  void move_horizon();
  // Goes on in slices, between which the node serves its callers.
  void collect();
  bool erase_slice();  // Returns whether there may be more.
  void abandon_lapsed();
  void count_hours();

  std::shared_ptr<Replica> replica_;
  std::deque<LogIndex> applied_at_ticks_;  // The oldest is first.
  LogIndex horizon_ = 0;
  bool collecting_ = false;
  bool abandoning_ = false;
  std::uint32_t hour_ = 0;
  Ticks into_hour_ = 0;
};

}  // namespace tarn::blocks
