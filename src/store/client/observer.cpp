#include "store/client/observer.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "store/catalog/topology.hpp"
#include "store/replication/membership.hpp"

namespace tarn::store {

namespace {

constexpr Duration kLongestGathering = std::chrono::milliseconds(1);
constexpr Duration kLongestSharedWait = std::chrono::milliseconds(100);

// What one group's replicas have said in a round.
struct Tally {
  absl::InlinedVector<std::pair<NodeId, std::uint64_t>, 4> terms;
  NodeId leader{};
  blocks::Standing claim;  // The leader's, of the highest term if there are several.
  bool confirmed = false;

  // No later leader can have been elected before the round began, if this holds.
  bool has_majority() const {
    return replication::most_voters(claim.members, [&](NodeId voter) {
      return std::ranges::count(terms, std::pair(voter, claim.term)) > 0;
    });
  }
};

}  // namespace

struct Observer::Round {
  Subject subject;
  std::vector<Asker> askers;
  std::vector<GroupId> groups;  // Of all of them, in order.
  std::vector<Tally> tallies;
  std::size_t confirmed = 0;
  std::size_t unanswered = 0;

  std::size_t position_of(GroupId group) const {
    return std::ranges::lower_bound(groups, group) - groups.begin();
  }
  // Null unless it is confirmed.
  const blocks::Observation* seen(const blocks::Observe& request) const {
    const Tally& tally = tallies[position_of(request.group)];
    return tally.confirmed ? &*tally.claim.observation : nullptr;
  }
};

void Observer::poll(std::vector<blocks::Observe> requests, Done<Observations> done) {
  if (requests.empty()) return cluster_.give(std::move(done), Observations{});
  Subject subject{{}, requests.front().own};
  for (const blocks::Observe& request : requests) {
    for (std::size_t k = 0; k < request.arrays.size(); ++k)
      subject.first[request.arrays[k]] = request.lengths[k];
  }
  std::vector<Asker>& askers = gathering_[subject];
  askers.push_back({std::move(requests), std::move(done)});
  if (askers.size() > 1) return;
  const Task start = [this, subject] { begin(subject); };
  under_way_.contains(subject) ? cluster_.scheduler().after(kLongestGathering, start)
                               : cluster_.scheduler().post(start);
}

void Observer::begin(const Subject& subject) {
  auto gathered = gathering_.extract(subject);
  if (!gathered) return;
  under_way_.insert(subject);
  const auto round = std::make_shared<Round>(Round{subject, std::move(gathered.mapped())});
  std::vector<GroupId>& groups = round->groups;
  for (const Asker& asker : round->askers)
    for (const blocks::Observe& request : asker.requests) groups.push_back(request.group);
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  round->tallies.resize(groups.size());

  blocks::Poll poll{.own = subject.second};
  for (const auto& [array, length] : subject.first) {
    poll.arrays.push_back(array);
    poll.lengths.push_back(length);
  }
  for (const GroupId group : groups) poll.groups.add(number(group));
  const std::set<NodeId> chosen = nodes_for(groups);
  const std::vector<NodeId> nodes(chosen.begin(), chosen.end());
  std::vector<net::Request> calls(nodes.size(), net::request({}, poll));
  for (std::size_t k = 0; k < nodes.size(); ++k) calls[k].to = {.node = nodes[k]};

  round->unanswered = nodes.size();
  const auto take = [this, round, nodes](std::size_t position, Result<Buffer> bytes) {
    if (bytes.code() == Code::kUnreachable) cluster_.router().note_silence(nodes[position]);
    if (round->askers.empty()) return;
    if (auto reply = net::parse<blocks::Poll::Reply>(std::move(bytes)); reply.ok()) {
      for (blocks::Standing& standing : *reply) count(*round, nodes[position], std::move(standing));
    }
    answer(*round, --round->unanswered == 0);
  };
  cluster_.transport().call_each(std::move(calls), blocks::kRouterCalls, take);
  // A node replies for all its groups at once, and one that an asker doesn't need may be held up.
  if (std::ranges::all_of(round->askers, [&](const Asker& asker) {
        return asker.requests.size() == groups.size();
      }))
    return;
  cluster_.scheduler().after(kLongestSharedWait, [this, weak = std::weak_ptr(round)] {
    if (const auto late = weak.lock()) answer(*late, true);
  });
}

// In a wide snapshot the leaders are each other's followers, and nobody else need be asked.
std::set<NodeId> Observer::nodes_for(const std::vector<GroupId>& groups) {
  std::set<NodeId> nodes;
  for (const GroupId group : groups) nodes.insert(cluster_.leader_of(group));
  const auto is_asked = [&](NodeId node) { return nodes.contains(node); };
  for (const GroupId group : groups) {
    if (!catalog::has_group(cluster_.map(), group)) continue;
    const std::vector<NodeId>& replicas = catalog::replicas_of(cluster_.map(), group);
    if (2 * std::ranges::count_if(replicas, is_asked) > std::ssize(replicas)) continue;
    for (const NodeId node : replicas) {
      if (!cluster_.router().was_silent_lately(node)) nodes.insert(node);
    }
  }
  return nodes;
}

void Observer::count(Round& round, NodeId node, blocks::Standing standing) {
  const GroupId group = standing.group;
  const std::size_t position = round.position_of(group);
  if (position == round.groups.size() || round.groups[position] != group) return;
  Tally& tally = round.tallies[position];
  if (tally.confirmed) return;
  tally.terms.emplace_back(node, standing.term);
  if (standing.observation && standing.term >= tally.claim.term) {
    tally.leader = node;
    tally.claim = std::move(standing);
  }
  if (!tally.claim.observation || !tally.has_majority()) return;
  tally.confirmed = true;
  ++round.confirmed;
  cluster_.router().note_leader(group, tally.leader);
}

void Observer::answer(Round& round, bool is_last_chance) {
  if (round.askers.empty()) return;
  const auto is_seen = [&](const blocks::Observe& request) { return round.seen(request); };
  for (Asker& asker : round.askers) {
    if (is_last_chance ||
        (round.confirmed >= asker.requests.size() && std::ranges::all_of(asker.requests, is_seen)))
      ask_the_rest(round, std::exchange(asker, {}));
  }
  std::erase_if(round.askers, [](const Asker& asker) { return !asker.done; });
  if (!round.askers.empty()) return;
  under_way_.erase(under_way_.find(round.subject));
  begin(round.subject);
}

void Observer::ask_the_rest(const Round& round, Asker asker) {
  Observations seen(asker.requests.size());
  std::vector<blocks::Observe> rest;
  std::vector<std::size_t> positions;
  for (std::size_t k = 0; k < seen.size(); ++k) {
    if (const blocks::Observation* confirmed = round.seen(asker.requests[k])) {
      seen[k] = *confirmed;
    } else {
      rest.push_back(std::move(asker.requests[k]));
      positions.push_back(k);
    }
  }
  if (rest.empty()) return asker.done(std::move(seen));
  ask_leaders(rest, [seen, positions,
                     done = std::move(asker.done)](const Result<Observations>& more) mutable {
    if (!more.ok()) return done(more.status());
    for (std::size_t k = 0; k < positions.size(); ++k) seen[positions[k]] = (*more)[k];
    done(std::move(seen));
  });
}

}  // namespace tarn::store
