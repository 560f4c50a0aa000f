#include "store/blocks/group_state.hpp"

#include <algorithm>

#include "store/blocks/elements.hpp"

namespace tarn::blocks {
namespace {

Status status_of(Fate fate) {
  switch (fate) {
    case Fate::kApplied:
    case Fate::kUnmatched:
      return {};
    case Fate::kArrayDropped:
      return {Code::kNotFound, "the array has been removed. Nothing was written"};
    case Fate::kNameTaken:
      return {Code::kExists, "a call of this name was applied before. Nothing was written now"};
    case Fate::kNameRuledOut:
      return {Code::kRuledOut,
              "since this try began, settle() has answered that its name was not applied, so it "
              "will never be applied. Nothing was written; run it again"};
    case Fate::kForgotten:
      return {Code::kExpired,
              "the call is too old for its outcome to be known. It will not be applied again"};
    default:
      return {Code::kConflict,
              "what the call read has changed, or it was given up. Nothing was written"};
  }
}

Outcome outcome_of(const Record& record) { return {status_of(record.fate), record.value}; }

// The answer to "was it applied?".
Outcome verdict_of(Fate fate) {
  if (fate == Fate::kForgotten) return {status_of(fate)};
  return {{}, fate == Fate::kApplied};
}

Outcome busy() { return {{Code::kBusy, "a lock or another commit is in the way"}}; }

}  // namespace

Outcome GroupState::apply(LogIndex place, Entry entry) {
  TARN_CHECK(eras_.index_at(place) > applied_);
  applied_ = eras_.index_at(place);
  return std::visit([this](auto& alternative) { return on(std::move(alternative)); }, entry);
}

Outcome GroupState::on(const ElementWrite& entry) {
  const auto& [group, call, oldest, op] = entry.request;
  calls_.acknowledge(call, oldest);
  if (const auto record = calls_.find(call)) return outcome_of(*record);
  if (Status usable = check_usable(op.array); !usable.ok()) return {usable};
  if (Status writable = check_writable(op.array); !writable.ok()) return {writable};
  if (obstacle_to(blocks::access_of(op, call)) != Obstacle::kNone) return busy();

  const BlockKey key{op.array, op.block};
  Bits old = 0;
  if (op.kind != ElementOp::Kind::kWrite) {
    const auto element = versions_.element(key, op.offset);
    const BlobId* blob = std::get_if<BlobId>(&element);
    if (blob != nullptr && (!entry.stored || entry.stored->blob != *blob)) return busy();
    old = blob != nullptr ? entry.stored->value : std::get<Bits>(element);
  }
  const std::optional<Bits> value = value_after(op, old);
  if (value) {
    versions_.patch(key, op.shape, {{op.offset}, {*value}}, {applied_, call});
  }
  calls_.close(call, {value ? Fate::kApplied : Fate::kUnmatched, old});
  return {{}, old};
}

Outcome GroupState::on(Stage entry) {
  if (transactions_.is_prepared(entry.transaction)) return {};
  if (const auto record = calls_.find(entry.transaction)) return outcome_of(*record);
  if (has_given_blocks_away()) return {has_split()};
  return {transactions_.stage(entry.transaction, entry.batch, std::move(entry.writes))};
}

Outcome GroupState::on(Prepare entry) { return prepare(std::move(entry.part)); }

Outcome GroupState::prepare(Part part) {
  const CallId id = part.transaction;
  calls_.acknowledge(id, part.oldest);
  if (transactions_.is_prepared(id)) return {};
  if (const auto record = calls_.find(id)) return outcome_of(*record);

  if (has_given_blocks_away() && names_blocks(part)) return {has_split()};

  // Obstacles come first: one may be an own transaction, whose writes the claim expects.
  Access access = access_of(part);
  if (obstacle_to(access) != Obstacle::kNone) return busy();
  const bool dropped =
      any_dropped(access.footprint.reads) || any_dropped(access.footprint.writes) ||
      std::ranges::any_of(part.used.arrays, std::bind_front(&GroupState::is_dropped, this));
  for (const BlockSets* blocks : {&access.footprint.reads, &access.footprint.writes}) {
    if (Status usable = check_usable(*blocks); !usable.ok() && !dropped) return {usable};
  }
  for (const auto& [array, blocks] : access.footprint.writes) {
    if (Status writable = check_writable(array); !writable.ok()) return {writable};
  }
  const std::optional<NameHolder>& holder = part.publication.holder;
  Fate of_name = holder ? fate_under(part.receipt.name, holder->attempt) : Fate::kApplied;
  if (!dropped && has_receipt(part.receipt.name, access.footprint.writes))
    of_name = Fate::kNameTaken;
  if (of_name != Fate::kApplied) {
    finish(id, of_name);
    return {status_of(of_name)};
  }
  if (dropped || !transactions_.is_complete(part) || !holds(part.reads)) {
    const Fate fate = dropped ? Fate::kArrayDropped : Fate::kAborted;
    finish(id, fate);
    return {status_of(fate)};
  }
  transactions_.prepare(std::move(part), std::move(access.footprint));
  return {};
}

Outcome GroupState::on(Decide entry) {
  const CallId& id = entry.transaction;
  calls_.acknowledge(id, entry.oldest);
  const bool first = !is_closed(id);
  const bool is_whole = !entry.attempt.has_prepared || transactions_.is_prepared(id);
  const Fate fate =
      decide(id, entry.commit && is_whole, entry.name, std::move(entry.wrote), entry.attempt);
  if (first && fate == Fate::kApplied && !entry.others.empty()) {
    unresolved_[id] = std::move(entry.others);
  }
  const bool name_refused = fate == Fate::kNameTaken || fate == Fate::kNameRuledOut;
  return entry.commit && name_refused ? Outcome{status_of(fate)} : verdict_of(fate);
}

Fate GroupState::decide(const CallId& id, bool commit, const std::string& name, Written wrote,
                        Try attempt) {
  if (unresolved_.contains(id)) return Fate::kApplied;
  Fate fate = commit ? Fate::kApplied : Fate::kAborted;
  if (const auto record = calls_.find(id)) {
    fate = record->fate;
  } else if (commit && !name.empty()) {
    fate = fate_under(name, attempt);
    if (fate == Fate::kApplied) take_name(name, {std::move(wrote), std::move(attempt)});
  }
  finish(id, fate);
  return fate;
}

void GroupState::finish(const CallId& id, Fate fate) {
  if (fate == Fate::kApplied && transactions_.is_prepared(id)) {
    transactions_.apply(id, applied_, dropped_, versions_);
    const Transactions::Prepared& prepared = transactions_.prepared().at(id);
    for (const auto& [array, blocks] : prepared.footprint.writes) {
      if (prepared.receipt.name && !is_dropped(array)) receipts_.add(array, *prepared.receipt.name);
    }
    if (const auto& [name, holder] = prepared.reservation; !name.empty()) take_name(name, holder);
  }
  transactions_.erase(id);
  calls_.close(id, {fate});
}

Outcome GroupState::on(CommitAlone entry) {
  const CallId id = entry.part.transaction;
  // A name that is taken matters more to the caller than a conflict, so it is looked at first.
  const bool name_is_free =
      entry.name.empty() || fate_under(entry.name, entry.attempt) == Fate::kApplied;
  if (name_is_free) {
    if (Outcome prepared = prepare(std::move(entry.part)); !prepared.status.ok()) return prepared;
  }
  return {status_of(decide(id, true, entry.name, std::move(entry.wrote), entry.attempt))};
}

Outcome GroupState::on(const Resolve& entry) {
  const CallId& id = entry.transaction;
  finish(id, entry.commit && transactions_.is_prepared(id) ? Fate::kApplied : Fate::kAborted);
  const Fate contrary = entry.commit ? Fate::kAborted : Fate::kApplied;
  if (calls_.find(id).value_or(Record{}).fate != contrary) return {};
  return {{Code::kConflict, "one group had lost its part when a loss was accepted"}};
}

Outcome GroupState::on(const Forget& entry) {
  unresolved_.erase(entry.transaction);
  return {};
}

Outcome GroupState::on(const Lock& entry) {
  calls_.acknowledge(entry.id, entry.oldest);
  if (const auto record = calls_.find(entry.id)) return outcome_of(*record);
  for (const ArrayId array : entry.arrays) {
    if (is_dropped(array)) return {status_of(Fate::kArrayDropped)};
  }
  return locks_.take(entry.id, entry.arrays) ? Outcome{} : busy();
}

Outcome GroupState::on(const Unlock& entry) {
  locks_.release(entry.id);
  calls_.close(entry.id, {Fate::kAborted});
  return {family_.bequeathed_locks.contains(entry.id) ? has_split() : Status{}};
}

Outcome GroupState::on(const Settle& entry) {
  if (entry.name.empty()) return verdict_of(decide(entry.call, false, {}));
  if (transactions_.reserve(entry.name)) return {being_saved()};
  calls_.close_name(entry.name, false);
  const bool applied = calls_.find_name(entry.name).value_or(false);
  if (!applied) history_.denied[entry.name] = {applied_, calls_.hour()};
  return {{}, applied};
}

Outcome GroupState::on(const DropArray& entry) {
  const std::optional<ArrayId>& heir = entry.heir.array;
  if (heir && !is_dropped(entry.array) && !is_dropped(*heir)) {
    versions_.hand_on(entry.array, *heir);
    versions_.note_whole(*heir, applied_);
    transactions_.redirect_prepared(entry.array, *heir);
    receipts_.hand_on(entry.array, *heir);
    heirs_.add(entry.array, *heir);
  }
  heirs_.forget(entry.array);
  pass_names_on(entry.succession);
  dropped_.add(number(entry.array));
  versions_.drop(entry.array);
  locks_.drop(entry.array);
  receipts_.drop(entry.array);
  give_names_back();
  return {};
}

Outcome GroupState::on(const Abandon& entry) {
  for (const CallId& id : entry.transactions) {
    if (!transactions_.is_prepared(id)) finish(id, Fate::kAborted);
  }
  return {};
}

Outcome GroupState::on(const Fold& entry) {
  const CallId& call = entry.folded.call;
  calls_.acknowledge(call, entry.oldest);
  if (const auto record = calls_.find(call)) return outcome_of(*record);
  versions_.fold(entry, applied_);
  calls_.close(call, {Fate::kApplied});
  return {};
}

Outcome GroupState::on(const EndHour& entry) {
  calls_.end_hour(entry, [this](const std::string& name) {
    const auto written = written_under_.find(name);
    return written != written_under_.end() && !written->second.empty() &&
           use_of(name) != NameUse::kLapsed;
  });
  const auto is_forgotten = [this](const auto& item) { return !calls_.find_name(item.first); };
  std::erase_if(written_under_, is_forgotten);
  std::erase_if(history_.idle, is_forgotten);
  std::erase_if(history_.receipts_in, is_forgotten);
  std::erase_if(history_.later.taken, is_forgotten);
  std::erase_if(history_.denied, [this](const auto& item) {
    return calls_.hour() - item.second.hour > CallRecords::kNameHours;
  });
  return {};
}

Outcome GroupState::on(Doubts entry) {
  if (entry.as_of != doubts_.as_of) return busy();
  const Heirs heirs = std::exchange(entry.heirs, {});
  for (const auto& [array, heir] : heirs.latest()) {
    if (!is_dropped(array)) on(DropArray{.array = array, .heir = {heir}});
  }
  restore_clones(entry);
  doubts_ = std::move(entry);
  doubts_.as_of = applied_;
  return {};
}

Access GroupState::access_of(const Part& part) const {
  return {
      .call = part.transaction, .footprint = transactions_.footprint_of(part), .locks = part.locks};
}

Obstacle GroupState::obstacle_to(const Access& access) const {
  if (access.call && (is_closed(*access.call) || transactions_.is_prepared(*access.call))) {
    return Obstacle::kNone;
  }
  if (has_given_blocks_away() && access.to_lock.empty()) return Obstacle::kNone;  // It is refused.
  if (locks_.stop(access)) return Obstacle::kLock;
  return transactions_.hold_any_of(access.footprint) ? Obstacle::kPrepared : Obstacle::kNone;
}

// A lock's holder may be waiting to observe a group in which this transaction is prepared. Among
// transactions, waits that all go from lower IDs to higher can't form a cycle.
bool GroupState::must_give_way(const Access& access) const {
  if (locks_.stop(access)) return true;
  // Locks are taken so as not to be refused. No other lock is on these arrays, as none stops it.
  const auto is_locked = [this](const auto& item) { return locks_.holders().contains(item.first); };
  if (access.locks && std::ranges::all_of(access.footprint.writes, is_locked)) return false;
  return std::ranges::any_of(transactions_.prepared(), [&](const auto& item) {
    return item.first < *access.call && std::ranges::count(access.own, item.first) == 0 &&
           collide(item.second.footprint, access.footprint);
  });
}

bool GroupState::holds(const Claim& claim) const {
  return (claim.blocks.empty() || !is_lost(claim.since)) && versions_.holds(claim);
}

bool GroupState::any_dropped(const BlockSets& blocks) const {
  return std::ranges::any_of(blocks, [this](const auto& item) { return is_dropped(item.first); });
}

Status GroupState::check_exists(ArrayId array) const {
  if (is_dropped(array)) return status_of(Fate::kArrayDropped);
  return has_given_blocks_away() ? has_split() : Status{};
}

Status GroupState::check_usable(ArrayId array) const {
  const bool is_in_doubt = doubts_.arrays.contains(number(array)) && !is_dropped(array);
  return is_in_doubt ? in_doubt("the array") : check_exists(array);
}

Status GroupState::check_usable(const BlockSets& blocks) const {
  for (const auto& [array, numbers] : blocks) {
    if (Status usable = check_usable(array); !usable.ok()) return usable;
  }
  return {};
}

Status GroupState::validate(const Claim& claim, std::span<const std::uint64_t> own_sessions) const {
  if (Status usable = check_usable(claim.blocks); !usable.ok()) return usable;
  const bool is_own = !own_sessions.empty() && !is_lost(claim.since) &&
                      versions_.are_only_writers(own_sessions, claim);
  return is_own || holds(claim) ? Status{} : status_of(Fate::kAborted);
}

std::vector<BlobId> GroupState::blobs_in_use() const {
  std::vector<BlobId> blobs = transactions_.blobs();
  for (const auto& [blob, key] : versions_.current_blobs()) blobs.push_back(blob);
  return blobs;
}

Buffer GroupState::save(const Versions::Wanted& wanted) const {
  const Versions::Saved versions = versions_.save();
  const auto superseded = wanted ? versions_.save_superseded(wanted) : std::vector<Versions::Old>();
  return encode_versioned(std::tie(versions, transactions_.save(), locks_, calls_, unresolved_,
                                   dropped_, superseded, written_under_, history_, eras_, receipts_,
                                   doubts_, family_, versions_.clones(), heirs_));
}

Result<std::vector<BlobId>> GroupState::restore(LogIndex place, const Buffer& saved) {
  auto parts = decode_versioned<
      std::tuple<Versions::Saved, Transactions::Saved, Locks, CallRecords, decltype(unresolved_),
                 RangeSet, std::vector<Versions::Old>, decltype(written_under_), NameHistory, Eras,
                 Receipts, Doubts, Family, Clones, Heirs>>(saved);
  if (!parts.ok()) return parts.status();
  Versions::Saved versions;
  Transactions::Saved transactions;
  std::vector<Versions::Old> superseded;
  Clones clones;
  std::tie(versions, transactions, locks_, calls_, unresolved_, dropped_, superseded,
           written_under_, history_, eras_, receipts_, doubts_, family_, clones, heirs_) =
      std::move(*parts);
  versions_.restore(std::move(clones));
  std::vector<BlobId> blobs;
  versions_.restore(versions, superseded, blobs);
  transactions_.restore(std::move(transactions), blobs);
  applied_ = eras_.index_at(place);
  return blobs;
}

}  // namespace tarn::blocks
