#include "caller/loops/outage.hpp"

#include <algorithm>
#include <chrono>
#include <thread>

namespace tarn::loops {
namespace {

constexpr auto kWaitForMore = std::chrono::milliseconds(300);

}  // namespace

std::vector<NodeId> back_after_outage(std::vector<NodeId> suspects, std::size_t members,
                                      const SilentAmong& silent_among) {
  std::vector<NodeId> back;
  if (3 * suspects.size() <= members) return back;
  while (true) {
    std::vector<NodeId> silent = silent_among(suspects);
    std::ranges::copy_if(suspects, std::back_inserter(back),
                         [&](NodeId node) { return std::ranges::count(silent, node) == 0; });
    if (silent.empty() || silent.size() == suspects.size()) return back;
    suspects = std::move(silent);
    std::this_thread::sleep_for(kWaitForMore);
  }
}

}  // namespace tarn::loops
