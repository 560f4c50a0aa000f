#include "net/failure_detector/pings.hpp"

#include <algorithm>

#include "net/frame.hpp"

namespace tarn::failure_detector {
namespace {

using namespace std::chrono_literals;

constexpr int kMargin = 4;  // Over the slowest recent answer.
constexpr int kPingsWithinLimit = 4;
constexpr int kTicksToFade = 200;
constexpr Duration kLongestLimit = 8s;
constexpr Duration kForgottenAfter = 1s;
constexpr Duration kLongestGap = 3 * kTick;

}  // namespace

void Pings::tick(std::span<const NodeId> nodes, std::span<const NodeId> jury) {
  const Time now = transport_.scheduler().now();
  for (const NodeId node : nodes) {
    Ping& state = pings_[node];
    // A ping that failed says nothing of the time since, unless it was followed by others.
    if (!state.asked && now - state.watched > (state.unanswered ? kLongestGap : kForgottenAfter))
      state = {.rest = kLongestLimit};
    state.watched = now;
    if (state.unanswered) state.silence += kTick;
    if (!state.asked) state.rest += kTick;
    if (!state.asked && state.rest * kPingsWithinLimit >= limit_) ping(node);
  }
  review_limit(jury);
}

void Pings::hurry(NodeId node) {
  if (pings_[node].asked) return;
  pings_[node] = {.watched = transport_.scheduler().now()};
  ping(node);
}

Duration Pings::silence(NodeId node) const {
  const auto found = pings_.find(node);
  return found == pings_.end() ? Duration{} : found->second.silence;
}

void Pings::ping(NodeId node) {
  pings_[node].asked = pings_[node].unanswered = true;
  transport_.call({{node}, net::kDirectPing}, {.patience = 2 * kLongestLimit},
                  lifetime_.guard([this, node](const Result<Buffer>& reply) {
                    Ping& state = pings_[node];
                    state.asked = false;
                    state.rest = {};
                    if (reply.code() == Code::kUnreachable) return;
                    // An answer that ends a real pause says little about the load, so one answer
                    // can at most double the limit.
                    slowest_ = std::max(slowest_, std::min(state.silence, 2 * limit_ / kMargin));
                    state = {.watched = state.watched};
                  }));
}

// When most nodes are late at once, the cause is load, and no answer has shown it yet.
void Pings::review_limit(std::span<const NodeId> nodes) {
  slowest_ -= slowest_ / kTicksToFade;
  Duration usual{};
  if (nodes.size() > 1) {
    std::vector<Duration> silences;
    silences.reserve(nodes.size());
    for (const NodeId node : nodes) silences.push_back(silence(node));
    const auto median = silences.begin() + (std::ssize(silences) - 1) / 2;
    std::ranges::nth_element(silences, median);
    usual = *median;
  }
  limit_ = std::clamp(kMargin * std::max(slowest_, usual), kLeastLimit, kLongestLimit);
}

}  // namespace tarn::failure_detector
