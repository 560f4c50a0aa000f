// When the sessions that have expired were born, so that a retry from one is never taken for a new
// call.
#pragma once

#include <cstdint>

#include "base/range_set.hpp"

namespace tarn::blocks {

// It is a set and not just the latest time, or one session that was born and expired while clocks
// were far ahead would shut out every new one until true time caught up.
class ExpiredBirths {
 public:
  // To stay small it may also add seconds between two that it holds. It never drops any.
  void add(std::uint32_t born_s);
  bool contains(std::uint32_t born_s) const { return seconds_.contains(born_s); }

  TARN_FIELDS(seconds_)

 private:
  RangeSet seconds_;
};

}  // namespace tarn::blocks
