// Estimates what a link or a disk could carry, from timed transfers.
//
// Much can make one transfer slow and nothing can make it quick, so the estimate is the best of the
// latest from each of a few sources. A link's sources are its peers, any of which may be the slow
// end.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "base/scheduler.hpp"

namespace tarn::placement {

class Gauge {
 public:
  static constexpr std::size_t kLeastBytes = std::size_t{512} << 10;
  static constexpr std::size_t kMostBytes = std::size_t{8} << 20;

  // The size for the next transfer.
  std::size_t bytes() const { return bytes_; }

  // `rate` is the transfer's, or that of all traffic meanwhile if that is more. `usual` is other
  // machines', or 0. Gives whether it wants another transfer at once.
  bool add(std::size_t source, double rate, Duration taken, double usual);
  // The source is down, which says nothing of this end.
  void fail(std::size_t source) { rates_[source] = 0; }
  void forget(std::size_t source) { rates_.erase(source); }

  // Whether it is well below the usual.
  bool is_low(double usual) const;
  // Empty until it has heard from `sources`, unless it is not low.
  std::optional<double> rate(std::size_t sources, double usual) const;

 private:
  double best() const;

  std::map<std::size_t, double> rates_;
  std::size_t bytes_ = kLeastBytes;
};

}  // namespace tarn::placement
