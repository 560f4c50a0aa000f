#include "store/client/observer.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "store/catalog/topology.hpp"

namespace tarn::store {

namespace {

// What one group's replicas have said in a round.
struct Tally {
  absl::InlinedVector<std::pair<NodeId, std::uint64_t>, 4> terms;
  NodeId leader{};
  blocks::Standing claim;  // The leader's, of the highest term if there are several.
  bool confirmed = false;

  // No later leader can have been elected before the round began, if this holds.
  bool has_majority() const {
    const auto in_term = std::ranges::count_if(claim.voters, [&](NodeId voter) {
      return std::ranges::count(terms, std::pair(voter, claim.term)) > 0;
    });
    return 2 * static_cast<std::size_t>(in_term) > claim.voters.size();
  }
};

blocks::Poll poll_for(const std::vector<blocks::Observe>& requests) {
  blocks::Poll poll{.own = requests.front().own};
  std::set<ArrayId> arrays;
  for (const blocks::Observe& request : requests) {
    poll.groups.add(number(request.group));
    arrays.insert(request.arrays.begin(), request.arrays.end());
  }
  poll.arrays.assign(arrays.begin(), arrays.end());
  return poll;
}

}  // namespace

struct Observer::Round {
  std::vector<blocks::Observe> requests;
  Done<Observations> done;  // Empty once the poll has ended.
  std::vector<Tally> tallies = std::vector<Tally>(requests.size());
  Observations seen = Observations(requests.size());
  std::size_t unconfirmed = requests.size();
  std::size_t unanswered = 0;
};

void Observer::poll(std::vector<blocks::Observe> requests, Done<Observations> done) {
  if (requests.empty()) return cluster_.give(std::move(done), Observations{});
  const std::set<NodeId> chosen = nodes_for(requests);
  const std::vector<NodeId> nodes(chosen.begin(), chosen.end());
  std::vector<net::Request> calls(nodes.size(), net::request({}, poll_for(requests)));
  for (std::size_t k = 0; k < nodes.size(); ++k) calls[k].to = {.node = nodes[k]};

  const auto round = std::make_shared<Round>(Round{std::move(requests), std::move(done)});
  round->unanswered = nodes.size();
  const auto take = [this, round, nodes](std::size_t position, Result<Buffer> bytes) {
    if (bytes.code() == Code::kUnreachable) cluster_.router().note_silence(nodes[position]);
    if (!round->done) return;
    if (auto reply = net::parse<blocks::Poll::Reply>(std::move(bytes)); reply.ok()) {
      for (blocks::Standing& standing : *reply) count(*round, nodes[position], std::move(standing));
    }
    if (round->unconfirmed == 0) return std::exchange(round->done, nullptr)(std::move(round->seen));
    if (--round->unanswered == 0) ask_the_rest(round);
  };
  cluster_.transport().call_each(std::move(calls), blocks::kRouterCalls, take);
}

// In a wide snapshot the leaders are each other's followers, and nobody else need be asked.
std::set<NodeId> Observer::nodes_for(const std::vector<blocks::Observe>& requests) {
  std::set<NodeId> nodes;
  for (const blocks::Observe& request : requests) nodes.insert(cluster_.leader_of(request.group));
  const auto is_asked = [&](NodeId node) { return nodes.contains(node); };
  for (const blocks::Observe& request : requests) {
    if (!catalog::has_group(cluster_.map(), request.group)) continue;
    const std::vector<NodeId>& replicas = catalog::replicas_of(cluster_.map(), request.group);
    if (2 * std::ranges::count_if(replicas, is_asked) > std::ssize(replicas)) continue;
    for (const NodeId node : replicas) {
      if (!cluster_.router().was_silent_lately(node)) nodes.insert(node);
    }
  }
  return nodes;
}

void Observer::count(Round& round, NodeId node, blocks::Standing standing) {
  const GroupId group = standing.group;
  const auto found = std::ranges::lower_bound(round.requests, group, {}, &blocks::Observe::group);
  if (found == round.requests.end() || found->group != group) return;
  const auto position = static_cast<std::size_t>(found - round.requests.begin());
  Tally& tally = round.tallies[position];
  if (tally.confirmed) return;
  tally.terms.emplace_back(node, standing.term);
  if (standing.observation && standing.term >= tally.claim.term) {
    tally.leader = node;
    tally.claim = std::move(standing);
  }
  if (!tally.claim.observation || !tally.has_majority()) return;
  tally.confirmed = true;
  round.seen[position] = *tally.claim.observation;
  --round.unconfirmed;
  cluster_.router().note_leader(group, tally.leader);
}

void Observer::ask_the_rest(const std::shared_ptr<Round>& round) {
  std::vector<blocks::Observe> rest;
  for (std::size_t k = 0; k < round->requests.size(); ++k) {
    if (!round->tallies[k].confirmed) rest.push_back(round->requests[k]);
  }
  ask_leaders(rest, [round, done = std::exchange(round->done, nullptr)](Result<Observations> more) {
    if (!more.ok()) return done(more.status());
    auto next = more->begin();
    for (std::size_t k = 0; k < round->seen.size(); ++k) {
      if (!round->tallies[k].confirmed) round->seen[k] = *next++;
    }
    done(std::move(round->seen));
  });
}

}  // namespace tarn::store
