#include "net/failure_detector/failure_detector.hpp"

#include <algorithm>

namespace tarn::failure_detector {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostDeputies = 32;
constexpr std::size_t kMostNamed = 64;
constexpr std::size_t kMostWatches = 4096;
constexpr std::size_t kMostNodesInWatch = 1024;
constexpr Duration kLongestWatch = 500ms;
constexpr Duration kRelaxedTick = 10 * kTick;
constexpr int kTicksNamed = 8;
constexpr Duration kTimeToLearnOfNoUse = 1s;

template <class Watches, class NodesOf>
std::vector<NodeId> all_nodes(const Watches& watches, NodesOf nodes_of) {
  std::vector<NodeId> nodes;
  for (const auto& watch : watches) std::ranges::copy(nodes_of(watch), std::back_inserter(nodes));
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

}  // namespace

Deputy::Deputy(net::Transport& transport) : loop_(transport.scheduler()), pings_(transport) {
  net::serve<WatchNodes>(transport, [this](const net::Caller&, WatchNodes request, auto done) {
    if (watches_.size() == kMostWatches || request.nodes.size() > kMostNodesInWatch)
      return done(fault(Code::kLimit, "a node was asked to watch too many others"));
    if (watches_.empty()) loop_.after(kTick, lifetime_.guard([this] { tick(); }));
    watches_.push_back({std::move(request.nodes), std::move(done)});
  });
}

// Naming a node costs only a few pings, so it is done at half the limit.
void Deputy::tick() {
  const auto nodes = all_nodes(watches_, [](const Watch& watch) { return watch.nodes; });
  pings_.tick(nodes, nodes);
  watches_.remove_if([&](Watch& watch) {
    std::vector<NodeId> late;
    std::ranges::copy_if(watch.nodes, std::back_inserter(late),
                         [&](NodeId node) { return 2 * pings_.silence(node) >= pings_.limit(); });
    if (late.empty() && (watch.age += kTick) < kLongestWatch) return false;
    watch.done(std::move(late));
    return true;
  });
  if (!watches_.empty()) loop_.after(kTick, lifetime_.guard([this] { tick(); }));
}

void FailureDetector::watch(std::uint64_t name, std::vector<NodeId> nodes, Alarm alarm) {
  std::ranges::sort(nodes);
  watches_[name] = {std::move(nodes), std::move(alarm)};
  if (!std::exchange(ticking_, true))
    transport_.scheduler().after(kTick, lifetime_.guard([this] { tick(); }));
}

void FailureDetector::tick() {
  ticking_ = !watches_.empty();
  if (!ticking_) return;
  transport_.scheduler().after(transport_.scheduler().now() < relaxed_until_ ? kRelaxedTick : kTick,
                               lifetime_.guard([this] { tick(); }));

  const std::vector<NodeId> nodes =
      all_nodes(watches_, [](const auto& entry) { return entry.second.nodes; });
  std::erase_if(named_, [&](const auto& entry) {
    return !std::ranges::binary_search(nodes, entry.first) ||
           (entry.second == 0 && pings_.silence(entry.first) == Duration{});
  });
  for (auto& [node, ticks] : named_) ticks = std::max(0, ticks - 1);
  const std::vector<NodeId> pinged = delegate(nodes);
  pings_.tick(pinged, jury_among(pinged));
  const std::set<NodeId> doubted = std::exchange(doubted_, {});
  for (const NodeId node : pinged) {
    // One that was named had been late for half the limit already.
    const Duration silence =
        pings_.silence(node) + (named_.contains(node) ? pings_.limit() / 2 : Duration{});
    if (2 * silence < pings_.limit()) continue;
    doubted_.insert(node);
    if (!doubted.contains(node)) voice_doubt(node, pinged);
    if (silence >= pings_.limit()) raise_alarm(node, silence);
  }
  for (auto& [node, silence] : useless_) raise_alarm(node, silence += kTick);
}

void FailureDetector::voice_doubt(NodeId node, std::span<const NodeId> pinged) const {
  doubt_(node, std::ranges::max(pinged, {}, [&](NodeId other) {
           const bool is_prompt = !named_.contains(other) && 4 * pings_.silence(other) < limit();
           return std::pair(is_prompt && other != node,
                            number(std::max(node, other)) - number(std::min(node, other)));
         }));
}

void FailureDetector::set_useless(NodeId node, bool useless) {
  if (useless) {
    useless_.try_emplace(node, kTimeToLearnOfNoUse);
  } else {
    useless_.erase(node);
  }
}

void FailureDetector::raise_alarm(NodeId node, Duration silence) const {
  for (const auto& [name, watch] : watches_)
    if (std::ranges::binary_search(watch.nodes, node)) watch.alarm(node, silence);
}

// A machine's nodes fall silent together, which must not pass for load.
std::vector<NodeId> FailureDetector::jury_among(std::vector<NodeId> nodes) const {
  std::set<std::size_t> seen;
  std::erase_if(nodes, [&](NodeId node) {
    const auto machine = machines_.find(node);
    return machine != machines_.end() && !seen.insert(machine->second).second;
  });
  return nodes;
}

// Neighbours share a deputy, as most of them have a connection to it already.
std::vector<NodeId> FailureDetector::delegate(std::span<const NodeId> nodes) {
  std::vector<NodeId> pinged;
  for (std::size_t left = std::min(nodes.size(), kMostDeputies); left > 0; --left) {
    const std::span<const NodeId> run = nodes.first(nodes.size() / left);
    nodes = nodes.subspan(run.size());
    std::vector<NodeId> others;
    for (const NodeId node : run)
      (node == run.front() || named_.contains(node) ? pinged : others).push_back(node);
    if (!others.empty()) ask(run.front(), others);
  }
  return pinged;
}

void FailureDetector::ask(NodeId deputy, std::span<const NodeId> nodes) {
  if (!asked_.insert(deputy).second) return;
  net::call(transport_, {deputy}, WatchNodes{{nodes.begin(), nodes.end()}}, {},
            lifetime_.guard([this, deputy](const Result<WatchNodes::Reply>& late) {
              asked_.erase(deputy);
              if (!late.ok()) return;
              for (const NodeId node : *late)
                if (named_.size() < kMostNamed && named_.insert_or_assign(node, kTicksNamed).second)
                  pings_.hurry(node);
            }));
}

}  // namespace tarn::failure_detector
