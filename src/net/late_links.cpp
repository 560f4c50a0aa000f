#include "net/late_links.hpp"

#include <algorithm>
#include <memory>

namespace tarn::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLatenessTick = 500ms;
constexpr int kTicksRemembered = 10;
constexpr Duration kLate = 150ms;
constexpr Duration kLongestRace = 6s;
constexpr int kLeadToGoRound = 2;

}  // namespace

void LateLinks::called(NodeId node, CallNumber call) {
  if (!std::exchange(ticking_, true))
    loop_.after(kLatenessTick, lifetime_.guard([this] { tick(); }));
  Peer& peer = peers_[node];
  peer.idle_ticks = 0;
  if (peer.sample != kOneWay) return;
  peer.sample = call;
  peer.sampled = loop_.now();
}

void LateLinks::answered(NodeId node, CallNumber call) {
  const auto found = peers_.find(node);
  if (found != peers_.end() && found->second.sample == call)
    found->second.was_prompt = loop_.now() - found->second.sampled < kLate;
}

std::optional<NodeId> LateLinks::way_round(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? std::nullopt : found->second.through;
}

void LateLinks::tick() {
  std::vector<NodeId> doubted;
  for (auto& [node, peer] : peers_) {
    const bool was_called = std::exchange(peer.sample, kOneWay) != kOneWay;
    const bool was_prompt = std::exchange(peer.was_prompt, false);
    const bool is_in_use = ++peer.idle_ticks < kTicksRemembered;
    if (is_in_use && !peer.is_raced && (peer.through || (was_called && !was_prompt)))
      doubted.push_back(node);
  }
  absl::erase_if(peers_, [](const auto& entry) {
    return entry.second.idle_ticks >= kTicksRemembered && !entry.second.is_raced;
  });
  ticking_ = !peers_.empty();
  if (ticking_) loop_.after(kLatenessTick, lifetime_.guard([this] { tick(); }));
  for (const NodeId node : doubted) race(node);
}

// The two pings leave together, so a process that is only busy delays both alike.
void LateLinks::race(NodeId node) {
  Peer& peer = peers_.at(node);
  peer.is_raced = true;
  std::optional<NodeId> through = peer.through;
  if (!through && peer.was_late) {
    if (const auto others = reachability_.third_nodes(node); !others.empty()) through = others[0];
  }
  const Time began = loop_.now();
  const auto round = std::make_shared<std::optional<Duration>>();
  owner_.ping_through(node, node, kDirectPing, kLongestRace,
                      [=, this](const Result<Buffer>& reply) {
                        Peer& raced = peers_.at(node);
                        raced.is_raced = false;
                        if (reply.ok()) return judge(raced, loop_.now() - began, through, *round);
                        if (!*round) raced.through.reset();
                      });
  if (!through) return;
  owner_.ping_through(*through, node, kDirectPing, kLongestRace,
                      [this, began, round](const Result<Buffer>& reply) {
                        if (reply.ok()) *round = loop_.now() - began;
                      });
}

// `round` is empty if that way had not answered when the direct one did.
void LateLinks::judge(Peer& peer, Duration direct, std::optional<NodeId> through,
                      std::optional<Duration> round) {
  peer.was_late = direct >= kLate;
  const bool round_wins = round && direct >= 2 * *round + kLate;
  peer.lead = round ? std::clamp(peer.lead + (round_wins ? 1 : -1), 0, kLeadToGoRound) : 0;
  if (peer.lead == kLeadToGoRound) peer.through = through;
  if (peer.lead == 0) peer.through.reset();
}

}  // namespace tarn::net
