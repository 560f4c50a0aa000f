#include "placement/paces.hpp"

#include <algorithm>
#include <vector>

namespace tarn::placement {
namespace {

using namespace std::chrono_literals;

constexpr double kSlowestUsual = 0.8;  // Like nodes differ by less.
constexpr double kSlowestByChance = 0.65;
// Of a usual node's time. A slow one has the same blocks to store, whatever its share of the loops.
constexpr double kDutyOfReplica = 0.25;
constexpr double kSlowest = 1.0 / 64;  // A speed of 0 is that of a node which is down.
// A node that is given no work shows nothing, so it is tried again after this.
constexpr int kPassesThatSpeedsLast = 50;
constexpr Duration kLeastThatSpeedsLast = 30s;

}  // namespace

void Paces::note(const std::map<NodeId, double>& work, bool is_at_homes, Duration taken, Time now) {
  std::vector<double> all;
  all.reserve(work.size());
  for (const auto& [node, amount] : work) all.push_back(amount);
  std::ranges::sort(all);
  if (all.empty() || all[all.size() / 2] <= 0) return;
  until_ = now + std::max(kPassesThatSpeedsLast * taken, kLeastThatSpeedsLast);
  for (const auto& [node, amount] : work) {
    double seen = amount / all[all.size() / 2];
    // Homes' regions have other shapes and halos, which shows most in a short pass.
    if (is_at_homes && taken < kTellingPass && seen >= kSlowestByChance) seen = 1;
    const bool lags = seen < kSlowestByChance;
    const double duty = is_at_homes && seen < kSlowestUsual ? kDutyOfReplica : 0;
    const double latest = std::clamp((seen - duty) / (1 - duty), kSlowest, 1.0);
    const auto [known, is_new] = paces_.try_emplace(node);
    const bool is_telling = (is_new && lags) || taken >= kTellingPass;
    known->second = {latest, is_telling ? latest : std::max(latest, known->second.latest), until_};
  }
}

double Paces::speed_of(NodeId node, Time now) const {
  const auto found = paces_.find(node);
  if (found == paces_.end() || now >= found->second.until) return 1;
  return found->second.speed < kSlowestUsual ? found->second.speed : 1;
}

}  // namespace tarn::placement
