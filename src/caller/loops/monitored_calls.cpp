#include "caller/loops/monitored_calls.hpp"

#include <map>

#include "net/grid.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::loops {
namespace {

constexpr Duration kLeastPatience = std::chrono::seconds(3);
constexpr int kLimitsInPatience = 16;
// Among more, the pings measured before a loop say too little of the queues that it will make.
constexpr std::ptrdiff_t kFewNodes = 100;

using Silence = std::pair<NodeId, Duration>;

}  // namespace

// Used on the loop. It wakes the thread with a silent node to judge, or with none at the end.
struct MonitoredCalls::Wait {
  std::size_t left = 0;  // It falls to 0 when the thread leaves, and what `take` refers to with it.
  std::map<NodeId, Duration> silences;
  std::map<NodeId, Duration> graces;
  Done<std::optional<Silence>> wake;  // Empty while the thread is away.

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
      detector_(connection.transport(), std::bind_front(&MonitoredCalls::warn_of, this)) {}

std::optional<NodeId> MonitoredCalls::call_each(std::vector<net::Request> requests,
                                                const Terms& terms, const Take& take) {
  if (requests.empty()) return std::nullopt;
  const auto wait = std::make_shared<Wait>(Wait{requests.size()});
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
                                        wait->left =
                                            take(position, std::move(reply)) ? wait->left - 1 : 0;
                                        wait->review();
                                      });
    follow_members();
    detector_.watch(
        name, terms.nodes,
        [wait](NodeId node, Duration silence) {
          wait->silences[node] = silence;
          wait->review();
        },
        terms.chosen);
  });
  std::optional<NodeId> overdue;
  while (silent) {
    const Silence silence = *silent;
    const Duration grace = terms.grace(silence.first, silence.second);
    silent = resume([&] {
      wait->graces[silence.first] = grace;
      wait->silences.erase(silence.first);
      if (grace > silence.second || wait->left == 0) return;
      wait->left = 0;
      overdue = silence.first;
    });
  }
  connection_.loop().post([this, name] {
    detector_.end(name);
    limit_ = detector_.limit();
  });
  return overdue;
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
