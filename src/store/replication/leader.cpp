#include "store/replication/leader.hpp"

#include <absl/container/inlined_vector.h>

#include "store/replication/membership.hpp"

namespace tarn::replication {
namespace {

constexpr int kMostDoublings = 4;
constexpr int kForgivenTicks = 2;
constexpr int kStalledTimeouts = 4;
constexpr int kLongAgoTicks = 1 << 20;

int doubled(int ticks, int times) { return ticks << std::min(times, kMostDoublings); }
int counted_up(int ticks) { return std::min(ticks + 1, kLongAgoTicks); }

}  // namespace

Leader::Leader(const Local& local, const HostOptions& options)
    : local_(local),
      options_(options),
      first_index_(local.entries.last().index),
      commit_at_last_tick_(local.commit) {
  follow_membership();
}

void Leader::follow_membership() {
  const Membership& members = local_.entries.members();
  std::erase_if(followers_, [&](const auto& item) {
    return !contains(members.voters, item.first) && !contains(members.learners, item.first);
  });
  for (const auto* nodes : {&members.voters, &members.learners}) {
    for (const NodeId node : *nodes) {
      if (node == local_.self) continue;
      followers_.try_emplace(node, Follower{.next = local_.entries.last().index});
    }
  }
}

void Leader::Follower::probe_after(LogIndex index) {
  mode = Mode::kProbing;
  next = index + 1;
  heartbeat_due = true;
  commit_sent = bulk_index = 0;
  transfer = {};
}

void Leader::Stall::tick(LogIndex saved_now, LogIndex wanted) {
  const bool stalled = std::exchange(saved, saved_now) == saved_now && saved_now < wanted;
  ticks = stalled ? counted_up(ticks) : 0;
}

void Leader::tick() {
  own_stall_.tick(local_.saved, local_.commit);
  round_requested_ = hurried_ = true;
  for (auto& [node, follower] : followers_) {
    follower.heartbeat_due = true;
    tick(follower);
  }
  commit_at_last_tick_ = local_.commit;
  if (!successor_) return choose_successor();
  if (++handover_ticks_ > options_.election_ticks) {
    successor_.reset();
    ++failed_handovers_;
    for (auto& [node, follower] : followers_) follower.steady_ticks = 0;
  }
}

void Leader::tick(Follower& follower) {
  follower.stall.tick(follower.saved, follower.received);
  const bool steady = std::max(follower.silent_ticks, follower.stall.ticks) <= kForgivenTicks &&
                      follower.caught_up && follower.can_write &&
                      follower.received >= commit_at_last_tick_;
  follower.steady_ticks = steady ? counted_up(follower.steady_ticks) : 0;
  follower.silent_ticks = counted_up(follower.silent_ticks);

  if (!follower.awaits_bulk()) return;
  if (++follower.bulk_ticks <= doubled(2, follower.bulk_losses)) return;
  follower.bulk_ticks = 0;
  ++follower.bulk_losses;
  if (follower.mode == Mode::kSendingSnapshot && follower.silent_ticks <= options_.election_ticks) {
    follower.transfer.due = true;
  } else {
    follower.probe_after(follower.received);
  }
}

void Leader::choose_successor() {
  if (!local_.can_write || own_stall_.ticks > kStalledTimeouts * options_.election_ticks) {
    hand_over();
    return;
  }
  const NodeId preferred = local_.entries.members().voters.front();
  const int proof = doubled(options_.election_ticks, failed_handovers_);
  if (is_slow(local_.self)) {
    // Each attempt stops writes for a while, so one that has failed is not repeated at once.
    const std::optional<NodeId> sound = sound_follower();
    if (sound && (failed_handovers_ == 0 || followers_.at(*sound).steady_ticks >= proof))
      hand_over(*sound);
  } else if (preferred != local_.self && !is_slow(preferred) &&
             followers_.at(preferred).steady_ticks >= proof) {
    hand_over(preferred);
  }
}

bool Leader::is_slow(NodeId node) const { return contains(local_.slow, node); }

std::optional<NodeId> Leader::sound_follower() const {
  for (const NodeId node : local_.entries.members().voters)
    if (keeps_up(node) && !is_slow(node)) return node;
  return std::nullopt;
}

void Leader::hand_over(NodeId to) {
  if (successor_ != to) handover_ticks_ = 0;
  successor_ = to;
  request_round();
  hurry();
}

bool Leader::hand_over() {
  const std::vector<NodeId>& voters = local_.entries.members().voters;
  const auto found = std::ranges::find_if(voters, [this](NodeId node) { return keeps_up(node); });
  if (found != voters.end()) hand_over(*found);
  return found != voters.end();
}

bool Leader::keeps_up(NodeId node) const {
  const auto found = followers_.find(node);
  return found != followers_.end() && found->second.steady_ticks > 0;
}

bool Leader::calm() const {
  return !successor_ && local_.entries.members().voters.front() == local_.self &&
         std::ranges::all_of(followers_, [this](const auto& item) { return keeps_up(item.first); });
}

bool Leader::answering(NodeId node) const {
  return node == local_.self || followers_.at(node).silent_ticks <= options_.election_ticks;
}

std::optional<Resignation> Leader::resignation() const {
  if (!most_voters(local_.entries.members(), [this](NodeId node) { return answering(node); })) {
    return Resignation{};
  }
  if (!successor_) return std::nullopt;
  // Waiting for the last commit means that no proposal is left with an unknown outcome.
  const LogIndex last = local_.entries.last().index;
  const Follower& follower = followers_.at(*successor_);
  const bool ready = local_.commit == last && follower.saved == last && follower.caught_up &&
                     follower.can_write && follower.silent_ticks == 0;
  return ready ? std::optional(Resignation{successor_}) : std::nullopt;
}

LogIndex Leader::saved_by_all() const {
  LogIndex index = local_.saved;
  for (const auto& [node, follower] : followers_) index = std::min(index, follower.saved);
  return index;
}

std::vector<NodeId> Leader::lagging() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, follower] : followers_) {
    if (!answering(node) || !follower.caught_up) nodes.push_back(node);
  }
  return nodes;
}

void Leader::on(NodeId from, const AppendReply& reply) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || reply.round > round_) return;
  Follower& follower = found->second;
  follower.silent_ticks = 0;
  if (follower.stamp && reply.round < oldest_valid_round_) return;
  if (follower.stamp != reply.stamp) {
    // Either it restarted, or it has told a restarted peer what it held at the time.
    follower.stamp = reply.stamp;
    follower.received = 0;
    follower.caught_up = false;
    follower.probe_after(std::max(follower.next - 1, local_.entries.base().index));
    return discard_answers();
  }
  if (reply.saved > reply.received || reply.received > local_.entries.last().index) return;
  note_progress(follower, reply);
  if (reply.rejection) note_rejection(follower, *reply.rejection);
}

// An answer that is already in hand may come from a replica that has since forgotten it.
void Leader::discard_answers() {
  oldest_valid_round_ = request_round();
  hurry();
  for (auto& [node, follower] : followers_) follower.saved = follower.round = 0;
}

void Leader::note_progress(Follower& follower, const AppendReply& reply) {
  if (reply.round >= follower.round) follower.can_write = reply.can_write;
  follower.caught_up |= reply.caught_up;
  follower.round = std::max(follower.round, reply.round);
  follower.saved = std::max(follower.saved, reply.saved);
  if (reply.received > follower.received) follower.bulk_losses = 0;
  follower.received = std::max(follower.received, reply.received);

  const LogIndex awaited = follower.mode == Mode::kSendingSnapshot
                               ? follower.transfer.snapshot.position.index
                               : follower.next - 1;
  if (follower.received < awaited) return;
  follower.mode = Mode::kFlowing;
  follower.next = follower.received + 1;
  follower.transfer = {};
}

void Leader::note_rejection(Follower& follower, const Rejection& rejection) {
  if (rejection.diverged) {
    // Only a snapshot of this epoch can replace what it has applied.
    const Term committed = local_.entries.position(local_.commit).term;
    if (epoch_of(committed) == epoch_of(local_.term) && follower.can_write &&
        follower.mode != Mode::kSendingSnapshot)
      follower.mode = Mode::kWantsSnapshot;
    return;
  }
  const bool current = follower.mode == Mode::kProbing
                           ? rejection.previous == follower.next - 1
                           : follower.mode == Mode::kFlowing && !follower.awaits_bulk() &&
                                 rejection.previous > follower.received;
  if (!current || rejection.hint.index >= rejection.previous) return;
  if (const auto agreed = local_.entries.last_within(rejection.hint)) {
    follower.probe_after(std::max(agreed->index, follower.received));
    request_round();  // Only a new round is sure to be answered.
  } else if (follower.can_write) {
    follower.mode = Mode::kWantsSnapshot;
  }
}

void Leader::on(NodeId from, const ChunkReply& reply) {
  const auto found = followers_.find(from);
  if (found == followers_.end() || found->second.mode != Mode::kSendingSnapshot) return;
  Follower& follower = found->second;
  Transfer& transfer = follower.transfer;
  if (reply.transfer != transfer.id || reply.wanted_offset == transfer.offset ||
      reply.wanted_offset >= transfer.snapshot.state.size()) {
    return;
  }
  transfer.offset = reply.wanted_offset;
  transfer.due = true;
  follower.bulk_ticks = follower.bulk_losses = 0;
}

Round Leader::request_round() {
  round_requested_ = true;
  return awaited_round_ = round_ + 1;
}

template <class Value>
std::uint64_t Leader::majority_value(std::uint64_t own, Value value) const {
  const Membership& members = local_.entries.members();
  const auto value_at = [&](NodeId voter) -> std::uint64_t {
    if (voter == local_.self) return own;
    const Follower& follower = followers_.at(voter);
    return follower.caught_up ? follower.*value : 0;
  };
  std::uint64_t highest = 0;
  for (const NodeId voter : members.voters) {
    const std::uint64_t candidate = value_at(voter);
    const auto reaches = [&](NodeId node) { return value_at(node) >= candidate; };
    if (candidate > highest && most_voters(members, reaches)) highest = candidate;
  }
  return highest;
}

Round Leader::confirmed_round() const { return majority_value(round_, &Follower::round); }

LogIndex Leader::commit() const {
  const LogIndex saved = majority_value(local_.saved, &Follower::saved);
  // An entry of an earlier term can be overwritten even after a majority has saved it.
  return saved >= first_index_ ? std::max(saved, local_.commit) : local_.commit;
}

bool Leader::majority_can_write() const {
  return most_voters(local_.entries.members(), [this](NodeId node) {
    return node == local_.self ? local_.can_write : followers_.at(node).can_write;
  });
}

bool Leader::wants_snapshot() const {
  return std::ranges::any_of(
      followers_, [](const auto& item) { return item.second.mode == Mode::kWantsSnapshot; });
}

void Leader::offer_snapshot(const Snapshot& snapshot) {
  for (auto& [node, follower] : followers_) {
    if (follower.mode != Mode::kWantsSnapshot) continue;
    follower.mode = Mode::kSendingSnapshot;
    follower.next = snapshot.position.index + 1;
    follower.transfer = {++transfers_, snapshot};
    follower.bulk_ticks = 0;
  }
}

LogIndex Leader::needless_through() const {
  LogIndex index = local_.commit;
  for (const auto& [node, follower] : followers_) {
    if (!answering(node) || !follower.can_write) continue;
    index = std::min(index, follower.mode == Mode::kFlowing ? follower.saved : follower.next - 1);
  }
  return index;
}

// Enough for a majority with this replica. One that the others have overtaken comes last, so a slow
// follower costs one delay. Ties go the same way in all of a node's groups, which share messages.
Leader::Nodes Leader::needed_followers() const {
  const Membership& members = local_.entries.members();
  const Round confirmed = std::min(confirmed_round(), awaited_round_);
  Nodes nodes;
  std::ranges::remove_copy(members.voters, std::back_inserter(nodes), local_.self);
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    const Follower& follower = followers_.at(node);
    const bool level = follower.caught_up && follower.can_write &&
                       follower.saved >= local_.commit && follower.round >= confirmed;
    return std::tuple(!level, is_slow(node), number(node) - number(local_.self));
  });
  if (!members.swap.exists()) nodes.resize(members.voters.size() / 2);
  return nodes;
}

// Whether all that there is to tell the follower can wait.
bool Leader::holds_back(const Follower& follower, bool needed) {
  if (follower.mode != Mode::kFlowing || follower.heartbeat_due) return false;
  const Entries& entries = local_.entries;
  const LogIndex last = entries.last().index;
  const bool round_awaited =
      follower.round_sent < awaited_round_ && confirmed_round() < awaited_round_;
  const bool has_news = follower.next <= last || round_awaited;
  if (has_news && (needed || follower.next <= entries.base().index)) return false;
  if (has_news && entries.bytes_between(follower.next - 1, last) >= options_.append_bytes)
    return false;
  lingers_ |= has_news || follower.commit_sent < std::min(local_.commit, follower.next - 1);
  return true;
}

void Leader::send(Outbox& outbox) {
  if (std::exchange(round_requested_, false)) ++round_;
  const bool hurried = std::exchange(hurried_, false);
  const Entries& entries = local_.entries;
  const Nodes needed = needed_followers();
  lingers_ = false;
  for (auto& [node, follower] : followers_) {
    if (!hurried && holds_back(follower, std::ranges::count(needed, node) > 0)) continue;
    follower.heartbeat_due |= follower.round_sent < awaited_round_;
    follower.round_sent = round_;
    if (follower.mode == Mode::kSendingSnapshot) {
      send_chunk(node, follower, outbox);
    } else if (follower.next <= entries.base().index) {
      follower.probe_after(entries.base().index);
    } else if (follower.mode == Mode::kFlowing) {
      send_entries(node, follower, outbox);
      follower.heartbeat_due |= follower.commit_sent < std::min(local_.commit, follower.next - 1);
    }
    if (!std::exchange(follower.heartbeat_due, false)) continue;
    // A follower rejects this if an earlier Append was lost. Every log holds Position{}.
    const Position previous =
        follower.awaits_bulk() ? Position{} : entries.position(follower.next - 1);
    const bool routine = follower.mode == Mode::kFlowing && follower.round >= awaited_round_ &&
                         follower.saved == entries.last().index;
    outbox.push_back({node, {local_.term, Append{round_, previous, local_.commit, {}, routine}}});
    follower.commit_sent = std::min(local_.commit, follower.next - 1);
  }
}

void Leader::send_entries(NodeId node, Follower& follower, Outbox& outbox) const {
  const Entries& entries = local_.entries;
  if (follower.saved < entries.base().index) return;
  while (follower.next <= entries.last().index && follower.can_write && !follower.awaits_bulk() &&
         entries.bytes_between(follower.saved, follower.next - 1) < options_.window_bytes) {
    const LogIndex previous = follower.next - 1;
    Append append{round_, entries.position(previous), local_.commit,
                  entries.copy(follower.next, options_.append_bytes)};
    follower.next += append.entries.size();
    const bool bulk = entries.bytes_between(previous, follower.next - 1) > options_.append_bytes;
    if (bulk) {
      follower.bulk_index = follower.next - 1;
      follower.bulk_ticks = 0;
    } else {
      follower.heartbeat_due = false;
      follower.commit_sent = std::min(local_.commit, follower.next - 1);
    }
    outbox.push_back(
        {node, {local_.term, std::move(append)}, bulk ? net::Lane::kBulk : net::Lane::kControl});
  }
}

void Leader::send_chunk(NodeId node, Follower& follower, Outbox& outbox) const {
  Transfer& transfer = follower.transfer;
  if (!std::exchange(transfer.due, false)) return;
  const Buffer& state = transfer.snapshot.state;
  Chunk chunk{transfer.id, state.size(), transfer.offset, transfer.snapshot};
  chunk.part.state = state.slice(
      transfer.offset, std::min(options_.snapshot_chunk_bytes, state.size() - transfer.offset));
  outbox.push_back({node, {local_.term, std::move(chunk)}, net::Lane::kBulk});
}

}  // namespace tarn::replication
