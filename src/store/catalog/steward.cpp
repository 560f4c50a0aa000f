#include "store/catalog/steward.hpp"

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
                 Janitor& janitor, blocks::Router& router, const ServiceOptions& options)
    : scheduler_(transport.scheduler()),
      replica_(replica),
      janitor_(janitor),
      router_(router),
      monitor_(transport, cache, options),
      interval_(std::clamp(options.repair_after / 4, kShortestInterval, kLongestInterval)) {}

void Steward::wake() {
  if (retired_) return;
  woken_ = in_round_;
  if (std::exchange(in_round_, true)) return;
  ++rounds_;
  const Probe probe{
      {}, replica_.founding(), replica_.state().directory().next_ids(), replica_.era()};
  monitor_.probe(probe, [self = shared_from_this(), announced = std::exchange(announcements_, {})] {
    for (const auto& then : announced) then(!self->retired_);
    if (self->retired_) return;
    self->outrun_nodes();
    self->janitor_.tidy();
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

// A node that ran on while the catalog was restored from backups would ignore its maps.
void Steward::outrun_nodes() {
  if (monitor_.newest_version() <= replica_.state().map().version) return;
  replica_.propose(entry::Outrun{monitor_.newest_version()},
                   [self = shared_from_this()](const Result<Outcome>& passed) {
                     if (passed.ok()) self->wake();
                   });
}

void Steward::plan() {
  const ClusterMap& map = replica_.state().map();
  const std::pair situation{map.version, monitor_.health()};
  Moves moves = situation == settled_ ? Moves{} : plan_moves(map, monitor_.health());
  if (moves.empty()) settled_ = situation;
  for (const auto& [group, replicas] : monitor_.astray()) {
    if (has_group(map, group) && !map.moves.contains(group)) moves.try_emplace(group, replicas);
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
  replica_.propose(entry::FinishMove{group, replicas},
                   [again](const Result<Outcome>&) { again(); });
}

}  // namespace tarn::catalog
