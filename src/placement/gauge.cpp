#include "placement/gauge.hpp"

#include <algorithm>

namespace tarn::placement {
namespace {

// A shorter transfer may show only a round trip, a wait for a core, or a burst that was let
// through.
constexpr Duration kTelling = std::chrono::milliseconds(30);
constexpr std::size_t kGrowth = 4;

bool is_behind(double rate, double usual) { return 3 * rate < usual; }

}  // namespace

bool Gauge::add(std::size_t source, double rate, Duration taken, double usual) {
  const bool was_low = is_low(usual);
  if ((is_behind(rate, usual) || was_low) && taken < kTelling && bytes_ < kMostBytes) {
    bytes_ *= kGrowth;
    return true;
  }
  const bool is_news = !rates_.contains(source);
  rates_[source] = rate;
  if (!is_behind(rate, usual) || taken > kGrowth * kTelling) bytes_ = kLeastBytes;
  return is_behind(rate, usual) && (is_news || !is_low(usual));
}

std::optional<double> Gauge::rate(std::size_t sources, double usual) const {
  if (best() == 0 || (rates_.size() < sources && is_low(usual))) return std::nullopt;
  return best();
}

bool Gauge::is_low(double usual) const { return best() > 0 && is_behind(best(), usual); }

double Gauge::best() const {
  if (rates_.empty()) return 0;
  return std::ranges::max_element(rates_, {}, &decltype(rates_)::value_type::second)->second;
}

}  // namespace tarn::placement
