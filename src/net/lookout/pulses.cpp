#include "net/lookout/pulses.hpp"

#include <algorithm>

#include "net/frame.hpp"

namespace tarn::lookout {
namespace {

using namespace std::chrono_literals;

constexpr int kMargin = 4;  // Over the slowest recent answer.
constexpr int kPingsWithinLimit = 4;
constexpr int kTicksToFade = 200;
constexpr Duration kLongestLimit = 8s;
constexpr Duration kForgottenAfter = 1s;

}  // namespace

void Pulses::tick(std::span<const NodeId> nodes, std::span<const NodeId> jury) {
  const Time now = transport_.scheduler().now();
  for (const NodeId node : nodes) {
    Pulse& pulse = pulses_[node];
    if (!pulse.asked && now - pulse.watched > kForgottenAfter) pulse = {.rest = kLongestLimit};
    pulse.watched = now;
    (pulse.unanswered ? pulse.silence : pulse.rest) += kTick;
    if (!pulse.asked && pulse.rest * kPingsWithinLimit >= limit_) ping(node);
  }
  review_limit(jury);
}

Duration Pulses::silence(NodeId node) const {
  const auto found = pulses_.find(node);
  return found == pulses_.end() ? Duration{} : found->second.silence;
}

void Pulses::ping(NodeId node) {
  pulses_[node].asked = pulses_[node].unanswered = true;
  transport_.call({{node}, net::kDirectPing}, {.patience = 2 * kLongestLimit},
                  lifetime_.guard([this, node](const Result<Buffer>& reply) {
                    Pulse& pulse = pulses_[node];
                    pulse.asked = false;
                    pulse.rest = {};
                    if (reply.code() == Code::kUnreachable) return;
                    // An answer that ends a real pause says little about the load, so one answer
                    // can at most double the limit.
                    slowest_ = std::max(slowest_, std::min(pulse.silence, 2 * limit_ / kMargin));
                    pulse = {.watched = pulse.watched};
                  }));
}

// When most nodes are late at once, the cause is load, and no answer has shown it yet.
void Pulses::review_limit(std::span<const NodeId> nodes) {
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

}  // namespace tarn::lookout
