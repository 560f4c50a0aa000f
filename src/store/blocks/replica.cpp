#include "store/blocks/replica.hpp"

#include <spdlog/spdlog.h>
#include "store/blocks/array_view.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::blocks {
namespace {

constexpr Duration kPatienceForLeases = std::chrono::seconds(3);

// Whether the entry can clear a waiter's way.
bool lets_go(const Entry& entry) {
  return std::holds_alternative<Resolve>(entry) || std::holds_alternative<Decide>(entry) ||
         std::holds_alternative<Unlock>(entry) || std::holds_alternative<Settle>(entry) ||
         std::holds_alternative<DropArray>(entry) || std::holds_alternative<Split>(entry) ||
         std::holds_alternative<Doubts>(entry);
}

Result<Bits> value_of(const Result<Outcome>& outcome) {
  if (!outcome.ok()) return outcome.status();
  if (!outcome->status.ok()) return outcome->status;
  return outcome->value;
}

Status gave_way() {
  return {Code::kGaveWay, "it gave way to a lock or another commit. Nothing was written"};
}

Status waited_too_long() {
  return {Code::kBusy, "a lock or another commit stayed in the way. Nothing was written"};
}

}  // namespace

struct Replica::Write {
  Waiters::Ticket ticket;
  Access access;
  MakeEntry make_entry;
  Done<Bits> done;
  bool out_of_patience = false;
};

Replica::Replica(GroupId group, Surroundings& node)
    : group_(group),
      node_(node),
      state_(*this, node.options.fold_after),
      waiters_(state_, node.scheduler, node.options) {}

Buffer Replica::apply(LogIndex index, const Buffer& bytes) {
  auto entry = decode_versioned<Entry>(bytes);
  // The log is checksummed, so another version wrote this. Skipping it would fork the state.
  if (!entry.ok()) {
    spdlog::critical("can't apply entry {} of group {}: {}", index, number(group_),
                     entry.status().message);
  }
  TARN_CHECK(entry.ok());
  node_.room.count(bytes.size());
  const bool wakes = lets_go(*entry);
  const bool splits = std::holds_alternative<Split>(*entry);
  if (const auto* drop = std::get_if<DropArray>(&*entry)) keep_for_backups(drop->array);
  const Outcome outcome = state_.apply(index, std::move(*entry));
  if (splits) births_ = state_.family().births;
  if (wakes) waiters_.wake();
  return wire::encode_flat(outcome);
}

Status Replica::restore(LogIndex index, const Buffer& saved) {
  const auto blobs = state_.restore(index, saved);
  if (!blobs.ok()) return blobs.status();
  for (const auto& [forebear, last] : state_.family().forebears)
    node_.blobs.inherit(group_, forebear, *blobs);
  node_.blobs.set_references(group_, *blobs);
  remains_.clear();
  births_ = state_.family().births;
  restored_at_ = state_.applied();
  return {};
}

void Replica::on_leadership(bool leading) {
  elected_ = leading;
  leading_ = stopped_preparing_ = false;
  if (!elected_) return waiters_.fail_all(not_leader());
  node_.on_elected(group_);
  begin_leading();
}

void Replica::begin_leading() {
  if (!elected_ || leading_) return;
  const std::optional<replication::Tenure> tenure = node_.host.tenure(group_);
  if (!tenure || !tenure->leads) return;
  epoch_ = replication::epoch_of(tenure->term);
  leading_ = !state_.doubts().lacks({group_, epoch_});
  if (leading_) return waiters_.begin_leading();
  if (std::exchange(reporting_loss_, true)) return;
  review_doubts({group_, epoch_}, [self = shared_from_this()](const Result<Nothing>& reviewed) {
    self->reporting_loss_ = false;
    if (reviewed.ok()) self->begin_leading();
  });
}

void Replica::review_doubts(const Loss& latest, Done<> done) {
  if (!elected_) return done(not_leader());
  AskDoubts question{latest, state_.doubts().losses, {}, group_};
  for (const auto& [id, prepared] : state_.transactions().prepared()) {
    for (const auto& [array, blocks] : prepared.footprint.writes)
      question.undecided[id.group].insert(array);
  }
  node_.router.call(question, [self = shared_from_this(), as_of = state_.doubts().as_of,
                               done = std::move(done)](Result<Doubts> doubts) {
    if (!doubts.ok()) return done(doubts.status());
    if (!self->elected_) return done(self->not_leader());
    doubts->as_of = as_of;
    self->log(encode_versioned(Entry(std::move(*doubts))), [done](const Result<Outcome>& outcome) {
      done(catalog::result_of(value_of(outcome).status()));
    });
  });
}

void Replica::tick() {
  begin_leading();
  waiters_.tick();
  copy_leases();
}

void Replica::copy_leases() {
  const std::vector<NodeId> voters = node_.host.members(group_).voters;
  if (voters == lenders_ || !node_.host.caught_up(group_) || std::exchange(copying_leases_, true))
    return;
  ListLeases request{{group_}};
  for (const auto& [forebear, last] : state_.family().forebears) request.groups.insert(forebear);
  const auto one_done =
      catalog::gather(voters.size() + 1, [self = shared_from_this(), voters](const Status&) {
        self->lenders_ = voters;
        self->copying_leases_ = false;
      });
  for (const NodeId voter : voters) {
    net::call(node_.transport, {voter}, request, {.timeout = kPatienceForLeases},
              [&leases = node_.leases, one_done](const Result<ListLeases::Reply>& all) {
                if (all.ok())
                  for (const Leases::Lent& lent : *all) leases.adopt(lent);
                one_done({});
              });
  }
  one_done({});
}

bool Replica::knows_holders() const {
  return node_.leases.knows_holders() && node_.host.members(group_).voters == lenders_;
}

void Replica::retire() {
  retired_ = true;
  elected_ = leading_ = false;
}

Status Replica::not_leader() const {
  return blocks::not_leader(group_, node_.host.leader_of(group_));
}

Status Replica::check_may_prepare(const Part& part) const {
  const bool is_new =
      !state_.is_closed(part.transaction) && !state_.transactions().is_prepared(part.transaction);
  return stopped_preparing_ && !state_.family().is_retired() && is_new ? has_split() : Status{};
}

// A request that is repeated is told its outcome, and one that is misdirected where to go.
Status Replica::check_room(const CallId& call, std::size_t elements) const {
  if (elements == 0 || !leading_ || state_.is_closed(call) ||
      state_.transactions().is_prepared(call))
    return {};
  return node_.room.admit(group_, state_.versions().patched_elements() + elements);
}

void Replica::append(Buffer entry, Done<Outcome> done) {
  leading_ ? log(std::move(entry), std::move(done)) : done(not_leader());
}

void Replica::log(Buffer entry, Done<Outcome> done) {
  node_.host.propose(group_, std::move(entry),
                     [self = shared_from_this(), done = std::move(done)](Result<Buffer> result) {
                       const bool deposed =
                           result.code() == Code::kNotLeader || result.code() == Code::kUnreachable;
                       done(deposed ? self->not_leader() : net::parse<Outcome>(std::move(result)));
                     });
}

void Replica::propose(const Entry& entry, Done<Bits> done) {
  append(encode_versioned(entry),
         [done = std::move(done)](const Result<Outcome>& outcome) { done(value_of(outcome)); });
}

void Replica::write(Access access, std::optional<Duration> patience, MakeEntry make_entry,
                    Done<Bits> done) {
  const Waiters::Ticket ticket = waiters_.issue_ticket();
  auto finish = [replica = weak_from_this(), ticket, done = std::move(done)](Result<Bits> result) {
    done(std::move(result));
    if (const auto self = replica.lock()) self->waiters_.finish(ticket);
  };
  const auto write = std::make_shared<Write>(
      Write{ticket, std::move(access), std::move(make_entry), std::move(finish)});
  attempt(write);
  if (write->access.prepares) watch_for_deadlock(write);
  if (!patience) return;
  node_.scheduler.after(*patience, [self = shared_from_this(), pending = std::weak_ptr(write)] {
    if (const auto late = pending.lock()) {
      late->out_of_patience = true;
      self->waiters_.fail(late->ticket, waited_too_long());
    }
  });
}

void Replica::watch_for_deadlock(std::weak_ptr<Write> pending) {
  node_.scheduler.after(node_.options.give_way_after, [self = shared_from_this(), pending] {
    const auto write = pending.lock();
    if (!write || write->out_of_patience) return;
    if (self->state_.must_give_way(write->access)) self->waiters_.fail(write->ticket, gave_way());
    self->watch_for_deadlock(pending);
  });
}

void Replica::attempt(const std::shared_ptr<Write>& write) {
  if (!leading_) return write->done(not_leader());
  if (write->out_of_patience) return write->done(waited_too_long());
  // A waiter belongs to the replica, and must not own it.
  waiters_.admit(write->ticket, write->access, [this, write](Status status) {
    if (!status.ok()) return write->done(std::move(status));
    write->make_entry([self = shared_from_this(), write](Result<Buffer> entry) {
      entry.ok() ? self->submit(write, std::move(*entry)) : write->done(entry.status());
    });
  });
}

void Replica::submit(const std::shared_ptr<Write>& write, Buffer entry) {
  append(std::move(entry), [self = shared_from_this(), write](const Result<Outcome>& outcome) {
    const bool bounced = outcome.ok() && outcome->status.code == Code::kBusy;
    bounced ? self->attempt(write) : write->done(value_of(outcome));
  });
}

void Replica::secure(const CallId& call, std::vector<BlobId> blobs, Done<> then) {
  if (blobs.empty() || !leading_ || state_.is_closed(call) ||
      state_.transactions().is_prepared(call)) {
    return leading_ ? then(Nothing{}) : then(not_leader());
  }
  node_.blobs.secure(
      group_, std::move(blobs),
      [self = shared_from_this(), call, then = std::move(then)](const Result<Nothing>& secured) {
        if (secured.ok()) return then(secured);
        // Only the log can say that no other copy of the request has taken effect.
        self->propose(Abandon{self->group_, {call}}, [then](const Result<Bits>& logged) {
          logged.ok() ? then(Nothing{}) : then(logged.status());
        });
      });
}

void Replica::read(BlockSets blocks, Waiters::Resume resume) {
  if (!leading_) return resume(not_leader());
  node_.host.read_index(group_,
                        [self = shared_from_this(), blocks = std::move(blocks),
                         rights = node_.options.rights_version(),
                         resume = std::move(resume)](const Result<LogIndex>& index) mutable {
                          if (rights != self->node_.options.rights_version())
                            return resume(rights_have_changed());
                          if (index.code() == Code::kBusy) return resume(index.status());
                          if (!index.ok()) return resume(self->not_leader());
                          self->read_unconfirmed(std::move(blocks), std::move(resume));
                        });
}

void Replica::read_unconfirmed(BlockSets blocks, Waiters::Resume resume) {
  if (!leading_) return resume(not_leader());
  waiters_.admit(waiters_.issue_ticket(), {.footprint = {.reads = std::move(blocks)}},
                 std::move(resume));
}

// A blob that is missing here may be gone from the peers too, as their leases differ. Waiting for
// it would leave this replica incomplete. A reader is sent to another one.
bool Replica::collect_slice(LogIndex horizon) {
  if (!knows_holders()) return false;
  return state_.collect_slice(
      horizon, leased(), [this](const BlobId& blob) { return node_.blobs.is_gone(group_, blob); });
}

void Replica::keep_for_backups(ArrayId dropped) {
  for (const LogIndex at : node_.leases.of_backups(group_, dropped))
    if (ArrayView::of(*this, dropped, at, false).ok())
      remains_.keep({dropped, at}, state_.versions());
}

void Replica::collect_remains() {
  remains_.collect(
      [this](Remains::Key key) {
        return node_.leases.of_backups(group_, key.first).contains(key.second);
      },
      [this](const BlobId& blob) { return node_.blobs.is_gone(group_, blob); });
}

// What is written later is on two other replicas, if it is not here.
void Replica::take_stock(const replication::ReplicaStatus& status) {
  if (took_stock_ || status.role == replication::Role::kRecovering) return;
  // An accepted loss may have cut the log short.
  if (std::exchange(stock_term_, status.term) != status.term) stock_due_at_.reset();
  if (!stock_due_at_) return find_stock();
  if (reached() >= *stock_due_at_) owe_stock();
}

// In this order, so that no upload is missed that enters the log meanwhile.
void Replica::find_stock() {
  if (std::exchange(finding_stock_, true)) return;
  const auto self = shared_from_this();
  const auto note_index = [self, term = stock_term_](const Result<Observation>& seen) {
    self->finding_stock_ = false;
    if (!seen.ok() || self->retired_ || term != self->stock_term_) return;
    self->stock_due_at_ = seen->applied;
    if (self->reached() >= seen->applied) self->owe_stock();
  };
  node_.blobs.owe_uploads(group_, [self, note_index](bool listed) {
    if (listed) return self->node_.router.call(Observe{self->group_}, note_index);
    self->finding_stock_ = false;
  });
}

void Replica::owe_stock() {
  for (const BlobId& blob : state_.blobs_in_use()) node_.blobs.owe(group_, blob);
  took_stock_ = true;
}

Versions::Wanted Replica::leased() const {
  return [this, knows = knows_holders()](ArrayId array, LogIndex since, LogIndex until) {
    // What was restored was leased when it was saved, and its holder may be about to say so again.
    if (until <= restored_at_ && !knows) return true;
    // A snapshot from before a split names the group that had the block then.
    return node_.leases.any_snapshot(group_, array, since, until) ||
           std::ranges::any_of(state_.family().forebears, [&](const auto& forebear) {
             return since <= forebear.second &&
                    node_.leases.any_snapshot(forebear.first, array, since, until);
           });
  };
}

}  // namespace tarn::blocks
