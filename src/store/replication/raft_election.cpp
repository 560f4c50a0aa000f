#include "store/replication/membership.hpp"
#include "store/replication/raft.hpp"

namespace tarn::replication {
namespace {

constexpr int kMostBackoff = 4;
constexpr int kSuccessorHeadStartTicks = 3;
// The lost log may itself have begun an epoch, whose number nobody knows any more.
constexpr Term kLongestEpochLeap = 1 << 20;

}  // namespace

// Timeouts count ticks, not time, so a pause of any length counts as one tick.
void Raft::tick_election() {
  // A slow disk must not make an election time out, or every election would.
  if (saved_term_ < local_.term) return;
  silent_ticks_ = std::min(silent_ticks_ + 1, kMostBackoff * options_.election_ticks);
  if (!campaign_) {
    if (silent_ticks_ >= options_.election_ticks + rank()) begin_pre_vote();
    return;
  }
  const int backoff = campaign_->pre_vote ? 1 : std::min(failed_campaigns_ + 1, kMostBackoff);
  if (++campaign_->ticks <= backoff * options_.election_ticks) return ask_for_votes();
  if (!campaign_->pre_vote) ++failed_campaigns_;
  begin_pre_vote();
}

// A tick that is out of step with the leader's can come twice between heartbeats.
bool Raft::calm() const {
  if (recovery_ || campaign_) return false;
  return leader_ ? leader_->calm() : following_.leader && silent_ticks_ <= 2;
}

// Voters stand a tick apart, so that they seldom split the vote.
int Raft::rank() const {
  int rank = 0;
  for (const NodeId voter : local_.entries.members().voters) {
    if (voter == local_.self) break;
    if (voter != last_leader_) ++rank;
  }
  return std::min(rank, options_.election_ticks);
}

// Whether it has a leader, or expects one soon. The margin allows for ticks being out of step.
bool Raft::loyal() const {
  if (campaign_) return !campaign_->pre_vote;
  if (leader_) return true;
  const bool committed =
      following_.leader || following_.voted_for.value_or(local_.self) != local_.self;
  return committed && !following_.leader_resigned &&
         silent_ticks_ < std::max(options_.election_ticks - 2, 1);
}

void Raft::begin_pre_vote() {
  campaign_.reset();
  if (recovery_ || !local_.can_write || !contains(local_.entries.members().voters, local_.self)) {
    return;
  }
  campaign_ = Campaign{.round = ++campaigns_,
                       .supporters = {{local_.self, stamp_}},
                       .after_loss = may_have_lost_beyond(local_.entries.last())};
  ask_for_votes();
  count_votes();
}

void Raft::ask_for_votes() {
  const Campaign& campaign = *campaign_;
  const Position last = local_.entries.last();
  for (const NodeId voter : local_.entries.members().voters) {
    const auto supporter = campaign.supporters.find(voter);
    if (supporter == campaign.supporters.end()) {
      if (campaign.pre_vote) {
        send(voter, VoteRequest{campaign.round, last, {}, following_.leader_resigned});
      }
    } else if (!campaign.pre_vote && !campaign.votes.contains(voter)) {
      send(voter, VoteRequest{campaign.round, last, supporter->second});
    }
  }
}

void Raft::count_votes() {
  const Membership& members = local_.entries.members();
  if (campaign_->pre_vote) {
    if (!most_voters(members, [&](NodeId node) { return campaign_->supporters.contains(node); })) {
      return;
    }
    auto supporters = std::move(campaign_->supporters);
    enter_term(campaign_->after_loss ? next_epoch() : local_.term + 1);
    following_.voted_for = local_.self;
    campaign_ = Campaign{++campaigns_, false, std::move(supporters), {{local_.self, true}}};
    return ask_for_votes();
  }
  const auto voted = [&](NodeId node, bool granted) {
    const auto found = campaign_->votes.find(node);
    return found != campaign_->votes.end() && found->second == granted;
  };
  const auto may_grant = [&](NodeId node) {
    return campaign_->supporters.contains(node) && !voted(node, false);
  };
  if (!most_voters(members, may_grant)) {
    campaign_.reset();
    silent_ticks_ = options_.election_ticks - static_cast<int>(random_() % 3);
  } else if (saved_term_ == local_.term &&
             most_voters(members, [&](NodeId node) { return voted(node, true); })) {
    campaign_.reset();
    silent_ticks_ = failed_campaigns_ = 0;
    last_leader_ = local_.self;
    lost_after_.reset();
    local_.entries.append(first_entry());
    leader_.emplace(local_, options_);
  }
}

Term Raft::next_epoch() {
  const Term epoch = std::max(epoch_of(local_.term), kLastEpochWithoutDoubt);
  return (epoch + 1 + random_() % kLongestEpochLeap) << kEpochShift;
}

Entry Raft::first_entry() const {
  const Membership& members = local_.entries.members();
  const Term last = local_.entries.last().term;
  if (last > term_at_start_ && epoch_of(last) == epoch_of(local_.term))
    return {local_.term, members};
  const EraCause cause = have_all_restarted_ ? EraCause{members.voters} : EraCause{};
  return {local_.term, NewEra{members, incarnation_ + local_.term, cause}};
}

bool Raft::may_have_lost_beyond(Position last) const {
  return lost_after_ && epoch_of(last.term) <= epoch_of(lost_after_->term);
}

void Raft::on_pre_vote(NodeId from, Term term, const VoteRequest& request) {
  // In a handover this may outrun the leader's own word, and a refusal would cost a tick.
  const bool vacant = !loyal() || (request.leader_resigned && term == local_.term);
  const bool open = vacant && term >= local_.term;
  const bool granted = open && request.last >= standard() && local_.can_write;
  send(from, VoteReply{request.round, granted, stamp_, may_have_lost_beyond(request.last)});
  if (open && !campaign_ && request.last < local_.entries.last()) {
    // The leader is gone, and the candidate can't win.
    begin_pre_vote();
  } else if (granted && campaign_ && (request.last > standard() || from < local_.self) &&
             silent_ticks_ < 2 * options_.election_ticks) {
    // Of two that stand at once, one gives way, but not for ever: the other may be deaf.
    campaign_.reset();
  }
}

void Raft::on_vote(NodeId from, Term term, const VoteRequest& request) {
  // With a stale stamp, the candidate may hold a vote that its giver has since forgotten.
  const bool valid = request.stamp == stamp_;
  if (valid && term > local_.term) enter_term(term);
  if (!valid || term < local_.term || following_.voted_for.value_or(from) != from ||
      request.last < standard()) {
    return send(from, VoteReply{request.round, false, stamp_});
  }
  following_.voted_for = from;
  following_.vote_owed = request.round;
  campaign_.reset();
  silent_ticks_ = 0;
  send_owed_vote();
}

void Raft::send_owed_vote() {
  if (!following_.vote_owed || !following_.voted_for || saved_term_ < local_.term) return;
  send(*following_.voted_for, VoteReply{*following_.vote_owed, true, stamp_});
  following_.vote_owed.reset();
}

void Raft::on(NodeId from, const VoteReply& reply) {
  if (!campaign_ || reply.round != campaign_->round) return;
  if (!campaign_->pre_vote) {
    campaign_->votes.try_emplace(from, reply.granted);
  } else if (reply.granted) {
    campaign_->supporters[from] = reply.stamp;
    campaign_->after_loss |= reply.after_loss;
  }
  count_votes();
}

void Raft::resign(const Resignation& resignation) {
  leader_.reset();
  following_.leader_resigned = true;
  for (const NodeId voter : local_.entries.members().voters) {
    if (voter != local_.self) send(voter, resignation);
  }
}

void Raft::on(NodeId from, const Resignation& resignation) {
  if (std::exchange(following_.leader_resigned, true)) return;
  last_leader_ = from;
  silent_ticks_ = options_.election_ticks - (resignation.successor ? kSuccessorHeadStartTicks : 0);
  if (resignation.successor ? resignation.successor == local_.self : rank() == 0) begin_pre_vote();
}

}  // namespace tarn::replication
