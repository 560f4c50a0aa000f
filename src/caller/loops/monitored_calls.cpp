#include "caller/loops/monitored_calls.hpp"

#include <map>

#include "net/grid.hpp"
#include "net/has_heard.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::loops {
namespace {

constexpr Duration kLeastPatience = std::chrono::seconds(3);
constexpr int kLimitsInPatience = 16;
// Among more, the pings measured before a loop say too little of the queues that it will make.
constexpr std::ptrdiff_t kFewNodes = 100;
constexpr std::size_t kMostWitnesses = 8;
constexpr Duration kLongestTestimony = std::chrono::milliseconds(250);

using Silence = std::pair<NodeId, Duration>;

}  // namespace

// Used on the loop. It wakes the thread with a silent node to judge, or with none at the end.
struct MonitoredCalls::Wait {
  std::size_t left = 0;  // It falls to 0 when the thread leaves, and what `take` refers to with it.
  std::vector<std::optional<NodeId>> owing;  // For each request.
  std::optional<Overdue> overdue;
  std::map<NodeId, Duration> silences;
  std::map<NodeId, Duration> graces;
  Done<std::optional<Silence>> wake;  // Empty while the thread is away.

  void give_up(Overdue node) {
    if (std::exchange(left, 0) > 0) overdue = node;
  }

  void review() {
    if (!wake) return;
    while (left > 0 && !silences.empty()) {
      const Silence silence = *silences.begin();
      silences.erase(silence.first);
      if (silence.second >= graces[silence.first])
        return std::exchange(wake, nullptr)(std::optional(silence));
    }
    if (left == 0) std::exchange(wake, nullptr)(std::optional<Silence>());
  }
};

MonitoredCalls::MonitoredCalls(Connection& connection)
    : connection_(connection),
      detector_(connection.transport(), std::bind_front(&MonitoredCalls::warn_of, this)),
      hold_ups_(connection.transport()) {}

std::optional<MonitoredCalls::Overdue> MonitoredCalls::call_each(std::vector<net::Request> requests,
                                                                 const Terms& terms,
                                                                 const Take& take) {
  if (requests.empty()) return std::nullopt;
  const auto wait = std::make_shared<Wait>(Wait{requests.size()});
  wait->owing.reserve(requests.size());
  for (const net::Request& request : requests) wait->owing.emplace_back(request.to.node);
  const std::uint64_t name = ++waits_;
  const auto resume = [&](const Task& first) {
    return *connection_.ask<std::optional<Silence>>([&](store::Client&, auto done) {
      wait->wake = std::move(done);
      first();
      wait->review();
    });
  };
  std::optional<Silence> silent = resume([&] {
    connection_.transport().call_each(std::move(requests), {.patience = terms.patience},
                                      [wait, &take](std::size_t position, Result<Buffer> reply) {
                                        if (wait->left == 0) return;
                                        wait->owing[position].reset();
                                        wait->left =
                                            take(position, std::move(reply)) ? wait->left - 1 : 0;
                                        wait->review();
                                      });
    watch(name, wait, terms);
  });
  while (silent) {
    const NodeId node = silent->first;
    const Duration silence = silent->second;
    const Duration grace =
        is_heard_by_peers(node, silence) ? silence + silence / 2 : terms.grace(node, silence);
    silent = resume([&] {
      wait->graces[node] = grace;
      wait->silences.erase(node);
      if (grace <= silence) wait->give_up({node});
    });
  }
  connection_.loop().post([this, name] {
    detector_.end(name);
    hold_ups_.end(name);
    limit_ = detector_.limit();
  });
  return wait->overdue;
}

void MonitoredCalls::watch(std::uint64_t name, const std::shared_ptr<Wait>& wait,
                           const Terms& terms) {
  follow_members();
  detector_.watch(name, terms.nodes, [this, wait](NodeId node, Duration silence) {
    hold_ups_.note_late(node);
    wait->silences[node] = silence;
    wait->review();
  });
  const auto owing = [wait] {
    std::vector<NodeId> nodes;
    for (const std::optional<NodeId>& node : wait->owing)
      if (node) nodes.push_back(*node);
    return nodes;
  };
  hold_ups_.watch(name, {terms.work, terms.nodes, owing, [wait](recovery::HoldUp hold_up) {
                           wait->give_up({hold_up.node, hold_up.waited});
                           wait->review();
                         }});
}

// The nodes that share its groups get its heartbeats and its saves, however late.
bool MonitoredCalls::is_heard_by_peers(NodeId node, Duration silence) {
  const auto map = connection_.map();
  std::set<NodeId> peers;
  for (const std::vector<NodeId>& replicas : map->groups) {
    if (peers.size() < kMostWitnesses && std::ranges::count(replicas, node) > 0)
      peers.insert(replicas.begin(), replicas.end());
  }
  peers.erase(node);
  if (peers.empty()) return false;
  return *connection_.ask<bool>([&](store::Client&, Done<bool> done) {
    if (detector_.is_useless(node)) return done(false);
    connection_.transport().call_each(
        requests_for(peers, {}, net::HasHeard{node, (silence - failure_detector::kTick).count()}),
        {.timeout = std::min(silence / 2, kLongestTestimony)},
        [left = peers.size(), done = std::move(done)](std::size_t, Result<Buffer> bytes) mutable {
          const Result<bool> reply = net::parse<bool>(std::move(bytes));
          const bool has_heard = reply.ok() && *reply;
          if (done && (--left == 0 || has_heard)) std::exchange(done, nullptr)(has_heard);
        });
  });
}

// In a grid it also relays for some of the others, who would each wait longer to find it out.
// They are told early, so that the ways round it are ready when the program comes to need them.
void MonitoredCalls::warn_of(NodeId silent, NodeId prompt) {
  if (connection_.map()->members.size() <= net::kMaxNodesWithoutGrid) return;
  connection_.transport().send(net::request({prompt}, net::DoubtRelay{silent}));
}

void MonitoredCalls::follow_members() {
  const auto map = connection_.map();
  if (std::exchange(map_version_, map->version) == map->version) return;
  std::map<std::string_view, std::size_t> numbers;
  std::map<NodeId, std::size_t> machines;
  for (const catalog::Member& member : map->members)
    machines[member.id] = numbers.emplace(member.machine, numbers.size()).first->second;
  if (numbers.size() == 1) machines.clear();
  detector_.set_machines(std::move(machines));
}

std::vector<NodeId> MonitoredCalls::silent_mates_of(NodeId node) {
  const auto map = connection_.map();
  const catalog::Member* silent = catalog::find_member(*map, node);
  if (silent == nullptr || catalog::on_one_machine(*map)) return {};
  std::vector<NodeId> mates;
  for (const catalog::Member& member : map->members)
    if (member.machine == silent->machine && member.id != node) mates.push_back(member.id);
  return silent_among(mates);
}

std::vector<NodeId> MonitoredCalls::silent_among(const std::vector<NodeId>& nodes) {
  if (nodes.empty()) return {};
  return *connection_.ask<std::vector<NodeId>>([&](store::Client&, auto done) {
    const auto replies = std::make_shared<std::pair<std::size_t, std::vector<NodeId>>>();
    for (const NodeId node : nodes) {
      connection_.transport().call({{node}, net::kDirectPing}, {.timeout = detector_.limit()},
                                   [=, asked = nodes.size()](const Result<Buffer>& reply) {
                                     auto& [count, lost] = *replies;
                                     if (!reply.ok()) lost.push_back(node);
                                     if (++count == asked) done(std::move(lost));
                                   });
    }
  });
}

Duration MonitoredCalls::patience() const {
  const auto nodes = std::max(kFewNodes, std::ssize(connection_.map()->members));
  return std::max(kLeastPatience, kLimitsInPatience * limit_.load()) * nodes / kFewNodes;
}

}  // namespace tarn::loops
