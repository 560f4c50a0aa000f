#include "caller/loops/homes.hpp"

#include <absl/strings/match.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/exact/own_arithmetic.hpp"
#include "placement/homes.hpp"

namespace tarn::loops {
namespace {

constexpr std::size_t kOtherHomes = 5;             // For a hot group, whose replicas are too few.
constexpr std::uint64_t kFewestBlocksToSlice = 2;  // For each group.
// Among many nodes, one or another is always coming back, and is not worth a wait for saves.
constexpr std::size_t kNodesPerSpare = 32;

placement::SpeedOf speeds_in(const Program& program) {
  return [&program, now = program.connection->loop().now(), health = program.health.view(),
          paces = program.lots.paces()](NodeId node) {
    if (program.recovery.nodes()->is_suspect(node, now)) return 0.0;
    return std::min(health->speed_of(node), paces.speed_of(node, now));
  };
}

placement::SizeOf sizes_in(const Program& program) {
  return [health = program.health.view()](NodeId node) { return health->size_of(node); };
}

std::vector<NodeId> homes_for(const std::vector<NodeId>& leaders, const catalog::ClusterMap& map,
                              Program& program) {
  const exact::OwnArithmetic own_arithmetic;
  program.recovery.recheck_suspects();
  program.workers.avoid_full_disks();
  std::vector<NodeId> members(map.members.size());
  std::ranges::transform(map.members, members.begin(), &catalog::Member::id);
  // A workspace is on one tier of groups.
  std::vector<NodeId> homes;
  while (homes.size() < leaders.size()) {
    const auto [first, count] = catalog::tier_of(map, static_cast<GroupId>(homes.size()));
    std::ranges::copy(placement::choose_homes(std::span(leaders).subspan(first, count),
                                              std::span(map.groups).subspan(first, count), members,
                                              speeds_in(program)),
                      std::back_inserter(homes));
  }
  return homes;
}

// Empty if groups are to stay whole. Small arrays would gain nothing, and only a wide snapshot has
// shown which nodes are up.
std::vector<std::size_t> fullest_in(catalog::GroupRange tier, const Arrays::Census& arrays,
                                    const store::Snapshot& snapshot) {
  if (2 * snapshot.index.size() < tier.count || arrays.live.empty()) return {};
  const auto size_of = [](const auto& entry) { return entry.second->layout.size(); };
  const Arrays::Pointer& largest = std::ranges::max_element(arrays.live, {}, size_of)->second;
  if (largest->layout.block_count() < kFewestBlocksToSlice * tier.count) return {};
  std::vector<std::size_t> fullest;
  for (const GroupId group : largest->groups)
    if (tier.contains(group)) fullest.push_back(number(group) - tier.first);
  return fullest;
}

placement::HomeTable sliced(std::span<const NodeId> nodes, const ChosenHomes& like,
                            const catalog::ClusterMap& map, const Program& program) {
  const auto [first, count] = like.tier;
  const auto homes = nodes.subspan(first, count);
  if (like.fullest.empty()) return {.main = {homes.begin(), homes.end()}};
  const exact::OwnArithmetic own_arithmetic;
  return placement::spread(homes, std::span(map.groups).subspan(first, count), like.fullest,
                           speeds_in(program), sizes_in(program));
}

// A workspace of one group, as a single call has, can be at home anywhere.
std::vector<NodeId> avoiding_queues(std::vector<NodeId> homes, const catalog::ClusterMap& map,
                                    const Program& program, const store::Snapshot& snapshot) {
  if (program.policy.kind != placement::Policy::Kind::kAdaptive || snapshot.index.size() != 1)
    return homes;
  const exact::OwnArithmetic own_arithmetic;
  const std::size_t group = number(snapshot.index.begin()->first);
  std::vector<NodeId> replicas = map.groups.at(group);
  std::vector<NodeId> others;
  for (std::size_t k = 1; k <= std::min(kOtherHomes, map.members.size()); ++k)
    others.push_back(map.members[(group * kOtherHomes + k) % map.members.size()].id);
  const placement::SpeedOf speed_of = speeds_in(program);
  for (std::vector<NodeId>* nodes : {&replicas, &others})
    std::erase_if(*nodes, [&](NodeId node) { return speed_of(node) < 1; });
  homes.at(group) = program.queues.choose(homes.at(group), replicas, others, now_ns(program));
  return homes;
}

bool is_on_this_machine(const catalog::Member& member) {
  static const std::string& kName = *[] {  // The event loop may need it while the program exits.
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    return new std::string(name.data());
  }();
  return member.host == kName || member.machine == kName || member.host == "localhost" ||
         absl::StartsWith(member.host, "127.");
}

}  // namespace

ChosenHomes choose_homes(Program& program, const catalog::ClusterMap& map,
                         const std::vector<NodeId>& leaders, const Arrays::Census& arrays,
                         const store::Snapshot& snapshot) {
  std::vector<NodeId> homes =
      avoiding_queues(homes_for(leaders, map, program), map, program, snapshot);
  ChosenHomes chosen;
  chosen.tier = catalog::tier_of(map, static_cast<GroupId>(leaders.size() - 1));
  chosen.fullest = fullest_in(chosen.tier, arrays, snapshot);
  chosen.in_tier = sliced(homes, chosen, map, program);
  homes.resize(chosen.tier.first);
  chosen.table = {std::move(homes)};
  chosen.table.append(chosen.in_tier);
  return chosen;
}

bool can_improve_on(const ChosenHomes& present, Program& program, const catalog::ClusterMap& map,
                    const std::vector<NodeId>& leaders, double gain) {
  if (leaders.size() != present.table.main.size() || leaders.size() != map.groups.size())
    return false;
  const exact::OwnArithmetic own_arithmetic;
  const placement::HomeTable& now = present.in_tier;
  const placement::HomeTable next = sliced(homes_for(leaders, map, program), present, map, program);
  if (next == now) return false;
  const auto time_on = [&](const placement::HomeTable& homes) {
    return placement::time_on(homes, std::span(map.groups).subspan(present.tier.first),
                              speeds_in(program), sizes_in(program));
  };
  const std::size_t nodes = now.nodes().size();
  return next.nodes().size() > nodes + nodes / kNodesPerSpare ||
         gain * time_on(next) < time_on(now);
}

std::vector<NodeId> fit_nodes(const Program& program, const catalog::ClusterMap& map) {
  const auto health = program.health.view();
  const Time now = program.connection->loop().now();
  std::vector<NodeId> nodes;
  for (const catalog::Member& member : map.members)
    if (!health->is_unfit(member.id) && !program.recovery.nodes()->is_suspect(member.id, now))
      nodes.push_back(member.id);
  return nodes;
}

// A call that fetches runs on the caller's machine, where there is a node on it.
NodeId runner_for(const Program& program, const catalog::ClusterMap& map, NodeId owner,
                  const Operation::OnCall& call, std::size_t packed_size) {
  std::vector<NodeId> near;
  std::vector<NodeId> far;
  const placement::SpeedOf speed_of = speeds_in(program);
  for (const catalog::Member& member : map.members)
    if (speed_of(member.id) == 1) (is_on_this_machine(member) ? near : far).push_back(member.id);

  thread_local std::minstd_rand random(std::random_device{}());
  const placement::Policy& policy = program.policy;
  const bool adaptive = policy.kind == placement::Policy::Kind::kAdaptive;
  const bool ship =
      adaptive
          ? packed_size <= call.block_bytes || near.empty() || std::ranges::count(near, owner) > 0
          : std::bernoulli_distribution(
                policy.kind == placement::Policy::Kind::kRandom ? 0.5 : policy.shipped)(random);
  const std::vector<NodeId>& choices = near.empty() ? far : near;
  return ship || choices.empty() ? owner
                                 : choices[static_cast<std::size_t>(getpid()) % choices.size()];
}

double now_ns(const Program& program) {
  return static_cast<double>(program.connection->loop().now().time_since_epoch().count());
}

}  // namespace tarn::loops
