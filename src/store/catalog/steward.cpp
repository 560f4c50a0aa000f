#include "store/catalog/steward.hpp"
#include "store/blocks/split.hpp"
#include "store/catalog/tiers.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tarn::catalog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestInterval = 100ms;
constexpr Duration kLongestInterval = 5s;
constexpr Duration kStepPause = 100ms;
constexpr int kRefusalsPerReport = 300;

std::string describe(const std::vector<NodeId>& nodes) {
  std::vector<std::uint32_t> numbers(nodes.size());
  std::ranges::transform(nodes, numbers.begin(), number<NodeId>);
  return fmt::format("{}", fmt::join(numbers, ", "));
}

}  // namespace

Steward::Steward(net::Transport& transport, Replica& replica, const MapCache& cache,
                 Janitor& janitor, Purger& purger, Freezer& freezer, blocks::Router& router,
                 const ServiceOptions& options)
    : scheduler_(transport.scheduler()),
      replica_(replica),
      janitor_(janitor),
      purger_(purger),
      freezer_(freezer),
      router_(router),
      monitor_(transport, cache, options),
      interval_(std::clamp(options.repair_after / 4, kShortestInterval, kLongestInterval)),
      split_after_(options.split_after) {}

void Steward::wake() {
  if (retired_) return;
  divide_all();
  woken_ = in_round_;
  if (std::exchange(in_round_, true)) return;
  ++rounds_;
  const Probe probe{
      {}, replica_.founding(), replica_.state().directory().next_ids(), replica_.era()};
  monitor_.probe(probe, [self = shared_from_this(), announced = std::exchange(announcements_, {})] {
    for (const auto& then : announced) then(!self->retired_);
    if (self->retired_) return;
    self->outrun_nodes();
    self->woken_ |= self->monitor_.has_news();
    self->janitor_.tidy();
    self->freezer_.tidy();
    self->purger_.tidy(self->monitor_.is_room_needed());
    self->plan();
    for (const auto& [group, replicas] : self->replica_.state().map().moves) {
      if (self->advancing_.try_emplace(group).second) self->advance(group);
    }
    self->rest();
  });
}

void Steward::announce(std::function<void(bool)> then) {
  announcements_.push_back(std::move(then));
  wake();
}

void Steward::retire() {
  retired_ = true;
  for (auto& then : std::exchange(announcements_, {})) {
    scheduler_.post([then = std::move(then)] { then(false); });
  }
}

void Steward::rest() {
  in_round_ = false;
  scheduler_.after(woken_ ? Duration{} : interval_, [self = shared_from_this(), round = rounds_] {
    if (self->rounds_ == round) self->wake();
  });
}

// A node with a later map shows that the catalog's disks have gone back. It would ignore their
// maps.
void Steward::outrun_nodes() {
  if (monitor_.newest_version() <= replica_.state().map().version) return;
  if (monitor_.proven_version() > replica_.state().map().version) {
    replica_.propose(entry::Suspect{{blocks::Loss::of_rollback(monitor_.proven_version())}},
                     [](const Result<Outcome>&) {});
  }
  replica_.propose(entry::Outrun{monitor_.newest_version()},
                   [self = shared_from_this()](const Result<Outcome>& passed) {
                     if (passed.ok()) self->wake();
                   });
}

void Steward::plan() {
  const ClusterMap& map = replica_.state().map();
  const std::pair situation{map.version, monitor_.health()};
  const bool may_balance = !plan_split();
  std::set<NodeId> unwanted = monitor_.health().away;
  unwanted.insert(map.leaving.begin(), map.leaving.end());
  Moves moves;
  if (room_lacking(map, monitor_.usages(), unwanted) > 0) {
    purger_.make_room_for_moves(monitor_.usages(), unwanted);
    moves = plan_moves(map, monitor_.health(), false, monitor_.usages());
  } else if (situation != settled_) {
    moves = plan_moves(map, monitor_.health(), may_balance);
    if (moves.empty() && may_balance) settled_ = situation;
  }
  for (const auto& [group, replicas] : monitor_.astray()) {
    if (has_group(map, group) && !map.moves.contains(group) && !is_splitting(map, group))
      moves.try_emplace(group, replicas);
  }
  if (moves.empty()) return;
  for (const auto& [group, replicas] : moves) {
    spdlog::info("moving {} from nodes {} to {}", name_of(group), describe(replicas_of(map, group)),
                 describe(replicas));
  }
  replica_.propose(entry::StartMoves{map.version, std::move(moves)},
                   [self = shared_from_this()](const Result<Outcome>& started) {
                     if (started.ok()) self->wake();
                   });
}

bool Steward::plan_split() {
  const ClusterMap& map = replica_.state().map();
  for (const auto& [group, children] : monitor_.misjudged()) {
    if (is_retired(map, group)) {
      blocks::Divide request{group, children_of(map, group)};
      const GroupRange heirs = heirs_of(map, group);
      for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir)
        request.heirs[GroupId{heir}] = replicas_of(map, GroupId{heir});
      router_.call(request, [](const Result<Nothing>&) {});
    } else if (children.count > 0 && map.splits.under_way.empty()) {
      start_split(children.count);
      return true;
    }
  }
  if (!map.splits.under_way.empty()) return true;
  const std::uint32_t children = children_wanted(map);
  const Time now = scheduler_.now();
  if (members_since_.first != map.members.size()) members_since_ = {map.members.size(), now};
  if (!split_after_ || children == 1 || replica_.state().must_take_stock()) return false;
  // A voter that misses a split copies all its blocks again.
  if (std::ranges::any_of(all_groups(map), [&](GroupId group) {
        return std::ranges::any_of(replicas_of(map, group), [&](NodeId node) {
          return monitor_.health().silent.contains(node);
        });
      }))
    return false;
  if (const Time due = members_since_.second + *split_after_; now < due) {
    scheduler_.after(due - now, [self = shared_from_this(), round = rounds_] {
      if (self->rounds_ == round) self->wake();
    });
  } else if (map.moves.empty() && monitor_.astray().empty()) {
    start_split(children);
  }
  return true;
}

void Steward::start_split(std::uint32_t children) {
  const ClusterMap& map = replica_.state().map();
  spdlog::info("splitting each of {} groups into {}", map.last_tier().count, children);
  replica_.propose(entry::StartSplit{map.version, children},
                   [self = shared_from_this()](const Result<Outcome>& started) {
                     if (started.ok()) self->wake();
                   });
}

void Steward::divide_all() {
  for (const GroupId group : replica_.state().map().splits.under_way) {
    if (dividing_.insert(group).second) divide(group);
  }
}

void Steward::divide(GroupId group) {
  const ClusterMap& map = replica_.state().map();
  if (retired_ || !map.splits.under_way.contains(group)) {
    dividing_.erase(group);
    return wake();
  }
  router_.call(blocks::Divide{group, children_of(map, group)},
               [self = shared_from_this(), group](const Result<Nothing>& divided) {
                 const auto again = [self, group] { self->divide(group); };
                 if (!divided.ok()) return self->scheduler_.after(kStepPause, again);
                 self->record(entry::FinishSplit{group}, again);
               });
}

void Steward::advance(GroupId group) {
  const ClusterMap& map = replica_.state().map();
  const auto move = map.moves.find(group);
  if (retired_ || move == map.moves.end()) {
    advancing_.erase(group);
    return wake();
  }
  router_.call(Reshape{group, map.version, move->second},
               [self = shared_from_this(), group, replicas = move->second](
                   const Result<bool>& arrived) { self->on_step(group, replicas, arrived); });
}

void Steward::on_step(GroupId group, const std::vector<NodeId>& replicas,
                      const Result<bool>& arrived) {
  const auto again = [self = shared_from_this(), group] { self->advance(group); };
  if (!arrived.ok()) {
    if (++advancing_[group] % kRefusalsPerReport == 0) {
      spdlog::info("{} is still moving: {}", name_of(group), arrived.status().message);
    }
    return scheduler_.after(kStepPause, again);
  }
  if (!*arrived) return again();
  record(entry::FinishMove{group, replicas}, again);
}

// A full disk refuses at once.
void Steward::record(const Entry& entry, const Task& then) {
  replica_.propose(entry, [self = shared_from_this(), then](const Result<Outcome>& logged) {
    logged.ok() ? then() : self->scheduler_.after(kStepPause, then);
  });
}

}  // namespace tarn::catalog
