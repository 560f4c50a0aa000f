// Estimates what a link or a disk could carry, from timed transfers.
//
// Much can make one transfer slow and nothing can make it quick, so the estimate is the best of the
// latest few. Two in a row that are far behind other machines' end what came before them.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/scheduler.hpp"

namespace tarn::placement {

// Whether a rate is far behind other machines'.
inline bool is_behind(double rate, double usual) { return 3 * rate < usual; }

class Gauge {
 public:
  static constexpr std::size_t kLeastBytes = std::size_t{512} << 10;
  static constexpr std::size_t kMostBytes = std::size_t{8} << 20;

  // The size for the next transfer.
  std::size_t bytes() const { return bytes_; }

  // `rate` is the transfer's, or that of all traffic meanwhile if that is more. `usual` is other
  // machines', or 0. `starved` is how long the node waited for a core meanwhile. Gives whether it
  // wants another transfer at once.
  bool add(double rate, Duration taken, double usual, Duration starved = {});
  // Nothing could be measured, or what was is too old.
  void clear() { transfers_.clear(); }

  // Whether it is well below the usual.
  bool is_low(double usual) const;
  // Empty while it rests on one transfer, if that was low.
  std::optional<double> rate(double usual) const;
  // Whether that rests on a transfer that mostly waited for a core, and so may be far too low.
  bool is_in_doubt() const;

 private:
  struct Observed {
    double rate = 0;
    bool was_starved = false;
  };

  double best() const;

  std::deque<Observed> transfers_;  // Oldest first.
  std::size_t bytes_ = kLeastBytes;
};

}  // namespace tarn::placement
