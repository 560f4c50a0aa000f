// The judge's choice of the nodes that time each machine's link.
#pragma once

#include <map>
#include <string>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::health {

// A machine's nodes share its link, and many of them would only time each other's echoes.
class LinkTimers {
 public:
  // Whether the node, which has just reported, is one of them.
  bool enlist(NodeId node, const std::string& machine, Time now) {
    std::map<NodeId, Time>& heard = heard_[machine];
    std::erase_if(heard, [&](const auto& timer) { return now - timer.second > kLapse; });
    if (heard.size() == kOnMachine && !heard.contains(node)) return false;
    heard[node] = now;
    return true;
  }

 private:
  static constexpr std::size_t kOnMachine = 3;  // The fewest that have a median.
  static constexpr Duration kLapse = std::chrono::seconds(3);

  std::map<std::string, std::map<NodeId, Time>> heard_;
};

}  // namespace tarn::health
