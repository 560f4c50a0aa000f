#include "placement/utilisation.hpp"

#include <utility>

namespace tarn::placement {
namespace {

constexpr double kLeastLoadChange = 0.02;

}  // namespace

void Utilisation::set_hot(NodeId node, bool is_hot) {
  Account& account = accounts_[number(node)];
  if (std::exchange(account.is_hot, is_hot) == is_hot) return;
  hot_ += is_hot ? 1 : -1;
  ordinary_ += account.as_owner * (is_hot ? -1 : 1);
}

void Utilisation::review(NodeId node, double horizon_ns) {
  if (load(node).largest() > horizon_ns) {
    everywhere_ = everywhere_ * 0.5;
    ordinary_ = ordinary_ * 0.5;
    for (Account& account : accounts_) {
      account.as_owner = account.as_owner * 0.5;
      account.as_holder = account.as_holder * 0.5;
    }
  }
  ordinary_load_ = everywhere_ + ordinary_ * (callers_ / std::max(1.0, callers_ - hot_));
  per_usual_ns_ = 1 / (ordinary_load_.cpu + kNegligibleNs);
  unreviewed_ = {};
  least_change_ns_ = kLeastLoadChange * (ordinary_load_.largest() + kNegligibleNs);
}

}  // namespace tarn::placement
