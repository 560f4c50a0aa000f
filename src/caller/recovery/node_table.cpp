#include "caller/recovery/node_table.hpp"

#include <algorithm>
#include <utility>

namespace tarn::recovery {
namespace {

// After a failed call. The node may answer this program, and still be cut off from the others.
constexpr Duration kSuspectFor = std::chrono::seconds(2);
constexpr Duration kPassedOverFor = std::chrono::seconds(60);
constexpr std::size_t kMostPassedOver = 3;

std::size_t few_of(std::size_t all) { return std::min(kMostPassedOver, (all - 1) / 2); }

}  // namespace

void NodeTable::note_silence(NodeId node, Time now) {
  std::optional<Time>& from = states_[node].probe_from;
  from = from.value_or(now);
}

void NodeTable::note_failed_call(NodeId node, Time now) {
  states_[node].probe_from = now + kSuspectFor;
}

void NodeTable::note_false_alarm(NodeId node) {
  if (states_[node].probe_from) ++false_alarms_;
  note_answer(node);
}

void NodeTable::note_hold_up(NodeId node, Duration waited, Time now) {
  note_failed_call(node, now);
  states_[node].held_up_until = now;
  states_[node].held_up_for = waited;
}

bool NodeTable::set_useless(NodeId node, bool useless) {
  return std::exchange(states_[node].is_useless, useless) != useless;
}

void NodeTable::note_full_disks(const std::set<NodeId>& nodes, Time now) {
  for (const NodeId node : nodes) states_[node].disk = Disk::kFull;
  if (2 * nodes.size() < members_.size()) pass_over(nodes, now);
}

void NodeTable::note_room(NodeId node) {
  State& state = states_[node];
  if (state.disk != Disk::kFull) return;
  state.disk = Disk::kFreed;
  state.passed_over_until = Time::min();
}

bool NodeTable::is_suspect(NodeId node, Time now) const {
  const auto found = states_.find(node);
  if (found == states_.end()) return false;
  const State& state = found->second;
  return state.probe_from || state.is_unable || state.is_useless || now < state.passed_over_until;
}

std::optional<Duration> NodeTable::hold_up_since(NodeId node, Time since) const {
  const auto found = states_.find(node);
  if (found == states_.end() || found->second.held_up_until < since) return std::nullopt;
  return found->second.held_up_for;
}

std::vector<NodeId> NodeTable::useless() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : states_)
    if (state.is_useless) nodes.push_back(node);
  return nodes;
}

std::vector<NodeId> NodeTable::unable() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : states_)
    if (state.is_unable && members_.contains(node)) nodes.push_back(node);
  return nodes;
}

std::vector<NodeId> NodeTable::to_probe(Time now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : states_)
    if (state.probe_from && *state.probe_from <= now) nodes.push_back(node);
  return nodes;
}

std::vector<NodeId> NodeTable::with_full_disks(Time now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : states_)
    if (state.disk == Disk::kFull && now < state.passed_over_until) nodes.push_back(node);
  return nodes;
}

bool NodeTable::are_all_suspect(Time now) const {
  return std::ranges::all_of(members_,
                             [&](const auto& member) { return is_suspect(member.first, now); });
}

bool NodeTable::take_pause(NodeId node) { return std::exchange(states_[node].was_paused, false); }

bool NodeTable::take_freed_disk(NodeId node) {
  Disk& disk = states_[node].disk;
  if (disk != Disk::kFreed) return false;
  disk = Disk::kUnknown;
  return true;
}

void NodeTable::pass_over(const std::set<NodeId>& nodes, Time now) {
  for (const NodeId node : nodes) states_[node].passed_over_until = now + kPassedOverFor;
}

void NodeTable::stop_passing_over() {
  for (auto& [node, state] : states_) state.passed_over_until = Time::min();
}

void NodeTable::keep_unable_only(const std::set<NodeId>& nodes) {
  for (auto& [node, state] : states_) state.is_unable = state.is_unable && nodes.contains(node);
}

std::size_t NodeTable::most_passed_over() const { return few_of(members_.size()); }

// However many nodes a machine has, they may share one disk.
bool NodeTable::have_few_disks(const std::set<NodeId>& nodes) const {
  std::set<std::string_view> all;
  std::set<std::string_view> theirs;
  for (const auto& [node, machine] : members_) {
    all.insert(machine);
    if (nodes.contains(node)) theirs.insert(machine);
  }
  return nodes.size() <= most_passed_over() || theirs.size() <= few_of(all.size());
}

}  // namespace tarn::recovery
