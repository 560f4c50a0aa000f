#include "store/blobs/hedger.hpp"

#include <algorithm>
#include <memory>

namespace tarn::blobs {
namespace {

constexpr Duration kLeastOverdue = std::chrono::milliseconds(50);
constexpr int kOverdueOverUsual = 3;
constexpr Duration kLateFor = std::chrono::seconds(2);  // Slow spells last a few seconds.

}  // namespace

bool Hedger::is_late(NodeId node) const {
  const auto found = late_until_.find(node);
  return found != late_until_.end() && scheduler_.now() < found->second;
}

std::function<void(bool)> Hedger::watch(NodeId node, std::function<bool()> hedge) {
  const auto waiting = std::make_shared<std::function<bool()>>(std::move(hedge));
  scheduler_.after(std::max(kLeastOverdue, kOverdueOverUsual * usual_), [this, node, waiting] {
    if (!*waiting) return;
    late_until_[node] = scheduler_.now() + kLateFor;
    if (credit_ >= kRepliesPerHedge && (*waiting)()) credit_ -= kRepliesPerHedge;
  });
  return [this, waiting, sent = scheduler_.now()](bool was_served) {
    *waiting = nullptr;
    if (!was_served) return;
    usual_ += (scheduler_.now() - sent - usual_) / 8;
    credit_ = std::min(credit_ + 1, kMostCredit);
  };
}

}  // namespace tarn::blobs
