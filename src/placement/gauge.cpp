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

bool Gauge::add(double rate, Duration taken, double usual) {
  if ((is_behind(rate, usual) || is_low(usual)) && taken < kTelling && bytes_ < kMostBytes) {
    bytes_ *= kGrowth;
    return true;
  }
  const bool twice = is_behind(rate, usual) && !rates_.empty() && is_behind(rates_.back(), usual);
  rates_.push_back(rate);
  while (rates_.size() > (twice ? kKeptWhileBehind : kKept)) rates_.pop_front();
  if (!is_behind(rate, usual) || taken > kGrowth * kTelling) bytes_ = kLeastBytes;
  return is_behind(rate, usual) && !twice;
}

std::optional<double> Gauge::rate(double usual) const {
  if (rates_.empty() || (rates_.size() < kKeptWhileBehind && is_low(usual))) return std::nullopt;
  return std::ranges::max(rates_);
}

bool Gauge::is_low(double usual) const {
  return !rates_.empty() && is_behind(std::ranges::max(rates_), usual);
}

}  // namespace tarn::placement
