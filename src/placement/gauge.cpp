#include "placement/gauge.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

// A shorter transfer may show only a round trip, a wait for a core, or a burst that was let
// through.
constexpr Duration kTelling = std::chrono::milliseconds(30);
constexpr std::size_t kGrowth = 4;
constexpr std::size_t kKept = 4;
constexpr std::size_t kKeptWhileBehind = 2;

}  // namespace

bool Gauge::add(double rate, Duration taken, double usual, Duration starved) {
  if ((is_behind(rate, usual) || is_low(usual)) && taken < kTelling && bytes_ < kMostBytes) {
    bytes_ *= kGrowth;
    return true;
  }
  const bool twice =
      is_behind(rate, usual) && !transfers_.empty() && is_behind(transfers_.back().rate, usual);
  transfers_.push_back({rate, 2 * starved > taken});
  while (transfers_.size() > (twice ? kKeptWhileBehind : kKept)) transfers_.pop_front();
  if (!is_behind(rate, usual) || taken > kGrowth * kTelling) bytes_ = kLeastBytes;
  return is_behind(rate, usual) && !twice;
}

std::optional<double> Gauge::rate(double usual) const {
  if (transfers_.empty() || (transfers_.size() < kKeptWhileBehind && is_low(usual)))
    return std::nullopt;
  return best();
}

bool Gauge::is_in_doubt() const { return std::ranges::any_of(transfers_, &Observed::was_starved); }

double Gauge::best() const { return std::ranges::max(transfers_, {}, &Observed::rate).rate; }

bool Gauge::is_low(double usual) const { return !transfers_.empty() && is_behind(best(), usual); }

}  // namespace tarn::placement
