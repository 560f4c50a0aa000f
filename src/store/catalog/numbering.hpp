// How the catalog chooses IDs that it has not handed out before, even if it has gone back and
// forgotten some. Each of its leaders starts from a random number, its *salt*.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"
#include "base/range_set.hpp"

namespace tarn::catalog {

// The IDs of arrays come in runs. They have 39 bits of salt, above 24 that count on.
class ArrayRuns {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;
  static constexpr std::uint64_t kCounted = std::uint64_t{1} << 24;

  // Ends the run at `last`, and gives the number before the first of a new one.
  std::uint64_t begin_run(std::uint64_t last, std::uint64_t salt) {
    earlier_ = through(last);
    // The highest are left out, so that no run reaches the top bit.
    constexpr std::uint64_t kSalts = (std::uint64_t{1} << 39) - kCounted;
    before_run_ = salt % kSalts * kCounted + last % kCounted;
    return before_run_;
  }

  // Notes an ID that was handed out and forgotten.
  void recall(ArrayId array) { earlier_.add(number(array)); }

  // All that have been handed out once the present run has come to `last`.
  RangeSet through(std::uint64_t last) const {
    RangeSet all = earlier_;
    all.add(before_run_ + 1, last + 1);
    return all;
  }

  std::uint64_t next_after(std::uint64_t last) const {
    while (earlier_.contains(last + 1)) ++last;
    return last + 1;
  }

  bool includes(ArrayId array, std::uint64_t last) const {
    return earlier_.contains(number(array)) ||
           (number(array) > before_run_ && number(array) <= last);
  }

  TARN_FIELDS(earlier_, before_run_)

 private:
  RangeSet earlier_;
  std::uint64_t before_run_ = 0;
};

// Whether a release before format 4 may have created it. Those counted from 1.
constexpr bool is_from_before_runs(ArrayId array) { return number(array) < ArrayRuns::kCounted; }

}  // namespace tarn::catalog
