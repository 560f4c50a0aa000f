#include "store/blocks/finisher.hpp"

#include "store/catalog/protocol.hpp"

namespace tarn::blocks {
namespace {

// Adds a tick to the age of each of `present`, and forgets the others.
template <class Value>
void grow_older(std::map<CallId, Ticks>& ages, const std::map<CallId, Value>& present) {
  std::erase_if(ages, [&](const auto& item) { return !present.contains(item.first); });
  for (const auto& [id, value] : present) ++ages[id];
}

}  // namespace

void Finisher::tick() {
  // Followers count too, so that a new leader doesn't start a brief lock's time again.
  std::map<CallId, ArrayId> brief;
  for (const auto& [array, id] : replica_->state().locks().holders())
    if (id.group == kBriefLock) brief.emplace(id, array);
  grow_older(locked_for_, brief);
  if (!replica_->leading()) {
    prepared_for_.clear();
    unresolved_for_.clear();
    return;
  }
  release_lapsed_locks();
  end_stalled_prepares();
  spread_old_commits();
}

bool Finisher::has_lapsed(const CallId& id) const {
  Surroundings& node = replica_->node();
  return node.leases.silence_of(id) > node.options.lease;
}

void Finisher::release_lapsed_locks() {
  std::vector<CallId> ids = replica_->waiters().waiting_locks();
  for (const auto& [array, id] : replica_->state().locks().holders()) ids.push_back(id);
  for (const CallId& id : ids) {
    const bool is_over =
        locked_for_.contains(id) && locked_for_[id] >= replica_->node().options.hold_limit;
    if ((has_lapsed(id) || is_over) && under_way_.insert(id).second)
      is_over ? conclude(id, Unlock{replica_->group(), id}) : release_unless_renewed_elsewhere(id);
  }
}

// It may be only this node's link to the caller that is cut or full. A release needs a follower's
// vote, so waiting for one's answer holds up nothing.
void Finisher::release_unless_renewed_elsewhere(const CallId& id) {
  Surroundings& node = replica_->node();
  const GroupId group = replica_->group();
  std::vector<net::Request> questions;
  for (const NodeId voter : node.host.members(group).voters) {
    if (voter != node.host.leader_of(group))
      questions.push_back(net::request({voter}, IsRenewed{id}));
  }
  if (questions.empty()) return conclude(id, Unlock{group, id});
  struct Answers {
    std::size_t waiting = 0;
    std::set<bool> given;
  };
  const auto answers = std::make_shared<Answers>(Answers{questions.size()});
  node.transport.call_each(
      std::move(questions), {},
      [self = shared_from_this(), group, id, answers](std::size_t, Result<Buffer> reply) {
        if (const auto renewed = net::parse<bool>(std::move(reply)); renewed.ok())
          answers->given.insert(*renewed);
        if (--answers->waiting > 0) return;
        if (answers->given == std::set{false} && self->replica_->leading() && self->has_lapsed(id))
          return self->conclude(id, Unlock{group, id});
        self->under_way_.erase(id);
      });
}

void Finisher::end_stalled_prepares() {
  const auto& prepared = replica_->state().transactions().prepared();
  grow_older(prepared_for_, prepared);
  for (const auto& [id, age] : prepared_for_) {
    const bool in_the_way = age > replica_->node().options.hold_limit &&
                            replica_->waiters().any_wait_for(prepared.at(id).footprint);
    if ((has_lapsed(id) || in_the_way) && under_way_.insert(id).second) {
      id.group == kCatalogGroup ? end_replacement(id, prepared.at(id).footprint.reads)
                                : end_prepare(id);
    }
  }
}

void Finisher::end_prepare(const CallId& id) {
  const Decide abort{.group = id.group, .transaction = id};
  replica_->node().router.call(abort, [self = shared_from_this(), id](const Result<bool>& commit) {
    // A commit is remembered until every group has resolved it. So a transaction that has been
    // forgotten was aborted, or else it is resolved here already and this entry does nothing.
    if (commit.ok() && *commit)
      return self->conclude(id, Resolve{self->replica_->group(), id, true});
    if (commit.ok() || commit.code() == Code::kExpired) return self->abort_prepare(id);
    self->under_way_.erase(id);
  });
}

// The recording group may have lost a decision to commit. The catalog must then hear of the
// transaction while it is still prepared.
void Finisher::abort_prepare(const CallId& id) {
  replica_->node().router.call(
      WasApplied{id.group}, [self = shared_from_this(), id](const Result<NameRecord>& record) {
        const auto try_later = [self, id](const auto& /*outcome*/) { self->under_way_.erase(id); };
        if (!record.ok()) return try_later(record);
        const Loss latest{id.group, record->epoch};
        if (self->replica_->state().doubts().lacks(latest))
          return self->replica_->review_doubts(latest, try_later);
        self->conclude(id, Resolve{self->replica_->group(), id, false});
      });
}

// The catalog records this call, which is an edit or a named step. If that has replaced an array,
// no write may reach the old one before it is dropped.
void Finisher::end_replacement(const CallId& id, const BlockSets& held) {
  const auto self = shared_from_this();
  const auto release = [self, id](bool commit, const Status& status) {
    if (status.ok()) return self->conclude(id, Resolve{self->replica_->group(), id, commit});
    self->under_way_.erase(id);
  };
  replica_->node().router.call(catalog::Settle{id}, [=](const Result<bool>& settled) {
    if (!settled.ok() && settled.code() != Code::kExpired) return release(false, settled.status());
    // The catalog remembers an outcome for as long as any group may need it.
    const bool commit = settled.ok() && *settled;
    if (held.empty()) return release(commit, {});
    catalog::FinishRemoval request;
    for (const auto& [array, blocks] : held) request.arrays.push_back(array);
    self->replica_->node().router.call(
        request, [=](const Result<Nothing>& finished) { release(commit, finished.status()); });
  });
}

void Finisher::spread_old_commits() {
  const auto& unresolved = replica_->state().unresolved();
  grow_older(unresolved_for_, unresolved);
  for (const auto& [id, age] : unresolved_for_) {
    if (age > replica_->node().options.resolve_after && under_way_.insert(id).second) {
      spread_commit(id, unresolved.at(id));
    }
  }
}

void Finisher::spread_commit(const CallId& id, const std::vector<GroupId>& others) {
  std::vector<std::pair<GroupId, net::Request>> requests;
  requests.reserve(others.size());
  for (const GroupId group : others) {
    requests.emplace_back(group, net::request({}, Resolve{group, id, true}));
  }
  struct Progress {
    std::size_t waiting = 0;
    bool all_resolved = true;
  };
  const auto progress = std::make_shared<Progress>(Progress{others.size()});
  replica_->node().router.call_each(
      std::move(requests),
      [self = shared_from_this(), id, progress](std::size_t, const Result<Buffer>& reply) {
        progress->all_resolved =
            progress->all_resolved && (reply.ok() || reply.code() == Code::kConflict);
        if (--progress->waiting > 0) return;
        if (progress->all_resolved) return self->conclude(id, Forget{self->replica_->group(), id});
        self->under_way_.erase(id);
      });
}

void Finisher::conclude(const CallId& id, const Entry& entry) {
  replica_->propose(
      entry, [self = shared_from_this(), id](const Result<Bits>&) { self->under_way_.erase(id); });
}

}  // namespace tarn::blocks
