#include "store/catalog/state.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

template <class T>
Payload encode_stored(const T& value) {
  return wire::encode(std::tie(kFormatVersion, value));
}

template <class T>
Result<T> decode_stored(Buffer bytes) {
  wire::Reader reader(std::move(bytes));
  std::uint32_t version = 0;
  reader.get(version);
  if (reader.ok() && (version < kOldestFormatVersion || version > kFormatVersion)) {
    return fault(Code::kCorrupt,
                 "the catalog is stored in format {}, and this version of Tarn reads formats {} "
                 "to {}. Run the version that wrote it",
                 version, kOldestFormatVersion, kFormatVersion);
  }
  reader.set_format(version);
  T value{};
  reader.get(value);
  if (!reader.ok() || reader.remaining() > 0) {
    return fault(Code::kCorrupt, "a stored record of the catalog is malformed");
  }
  return value;
}

}  // namespace

Buffer encode_entry(const Entry& entry) { return flatten(encode_stored(entry)); }
Result<Entry> decode_entry(Buffer bytes) { return decode_stored<Entry>(std::move(bytes)); }

Payload State::save() const { return encode_stored(*this); }
Result<State> State::load(Buffer snapshot) { return decode_stored<State>(std::move(snapshot)); }

Outcome State::apply(const Entry& entry) {
  return std::visit([this](const auto& alternative) { return on(alternative); }, entry);
}

Outcome State::on(const entry::Found& found) {
  if (found.terms.has_ledgers && map().version == 0) directory_.take_in_old_steps({}, true);
  roster_.found(found.first);
  return {};
}

Outcome State::on(const entry::Begin& begin) {
  if (begin.rules.are_ledgers_strict) directory_.make_ledgers_strict();
  directory_.renumber(begin.salt);
  roster_.renumber(begin.salt);
  if (begin.adoption.founding != replication::FoundingId{} &&
      std::exchange(adoption_.founding, begin.adoption.founding) != begin.adoption.founding)
    directory_.end_all_shares();
  if (const std::uint64_t before = std::exchange(key_mark_.value, begin.key_mark.value);
      before != 0 && before != key_mark_.value && !map().users.empty())
    roster_.revoke_all_keys();
  if (!begin.newest || begin.epoch <= epoch()) return {};
  // Any right may have been taken away in the entries that are lost. Logs of format 4 went by the
  // map.
  const blocks::Loss loss{kCatalogGroup, begin.epoch};
  if (loss.casts_doubt() || begin.newest->unshared_at > map().unshared_at)
    directory_.end_all_shares();
  roster_.resume(begin.epoch, *begin.newest);
  if (!loss.casts_doubt()) return {};
  roster_.revoke_all_keys();
  roster_.note_loss();
  directory_.note_loss(loss, map());
  return {};
}

Outcome State::on(const entry::Suspect& suspect) {
  for (const blocks::Loss& loss : suspect.losses) {
    if (loss.is_rollback() && directory_.doubts().lacks(loss)) {
      directory_.end_all_shares();
      roster_.revoke_all_keys();
      roster_.note_unsharing();
      roster_.note_loss();
    } else if (suspect.terms.changes_map && directory_.doubts().lacks(loss)) {
      roster_.begin_version();
      roster_.note_loss();
    }
    directory_.note_loss(loss, map());
  }
  if (!suspect.undecided.empty()) directory_.doubt(suspect.undecided);
  return {};
}

Outcome State::on(const entry::Outrun& outrun) {
  roster_.outrun(outrun.version);
  return {};
}

Outcome State::on(const entry::Stock& stock) {
  directory_.finish_removals(stock.dropped, stock.kept.heirs, stock.kept.deleted_s);
  directory_.take_stock(stock.epoch, stock.holdings);
  return {};
}

Outcome State::on(const entry::Apply& apply) {
  const Change& change = apply.change;
  const auto* amend = std::get_if<Amend>(&change.edit);
  if (amend != nullptr && amend->new_length > amend->length && must_take_stock() &&
      outcomes_.is_open(change.call))
    return {fault(Code::kBusy, "after a loss, no array can grow until every group has served")};
  const Origin origin{
      apply.user, directory_.now_s(), apply.keeping.deleted_s, apply.rules.has_room_for_restores,
      change.author.drawn == 0 ? Program::kUnknown : program_numbered(change.author.drawn)};
  const std::optional<ArrayId> claimed = directory_.claimed_against(change.edit, origin);
  if (claimed && outcomes_.is_open(change.call))
    return {fault(Code::kBusy, "the array is being extended"), *claimed};
  const auto* undelete = std::get_if<Undelete>(&change.edit);
  if (undelete != nullptr && outcomes_.is_open(change.call) &&
      directory_.awaits_removal(*undelete, apply.user))
    return {
        fault(Code::kBusy, "its removal has yet to reach every group. Try again once all serve")};
  return outcomes_.once(change.call, change.oldest, [&]() -> Outcome {
    if (apply.rules.are_coordinates_fixed) {
      if (Status status = directory_.check_leaves_coordinates(change.edit); !status.ok())
        return {status};
    }
    if (Status status = directory_.check_coordinates(change.edit, apply.user); !status.ok())
      return {status};
    if (Status room = make_room_for(change.edit, apply.user); !room.ok()) return {room};
    return std::visit([&](const auto& wanted) { return edit(wanted, origin); }, change.edit);
  });
}

Outcome State::on(const entry::ApplyOfFormat3& apply) {
  const Change& change = apply.change;
  return outcomes_.once(change.call, change.oldest, [&]() -> Outcome {
    if (Status room = check_quota_as_format_3(change.edit, apply.origin.user); !room.ok())
      return {room};
    return std::visit([&](const auto& wanted) { return edit(wanted, apply.origin); }, change.edit);
  });
}

Outcome State::on(const entry::Settle& settle) {
  return outcomes_.once(settle.call, 0, [] {
    return Outcome{
        fault(Code::kConflict,
              "the call was given up, as its program was silent for too long. Nothing changed")};
  });
}

Outcome State::on(const entry::Dropped& dropped) {
  directory_.mark_dropped(dropped.array);
  return {};
}

Outcome State::on(const entry::SweepOfFormat3& sweep) {
  outcomes_.expire_as_format_3(sweep.now_s);
  directory_.sweep_as_format_3(sweep.now_s);
  return {};
}

Outcome State::on(const entry::Conclude& conclude) {
  directory_.conclude(conclude.array, conclude.transaction, conclude.committed);
  return {};
}

Outcome State::on(const entry::Tick& tick) {
  directory_.tick(tick.from_s);
  return {};
}

Outcome State::on(const entry::Abandon& abandon) {
  for (const std::string& name : directory_.ageing())
    if (abandon.names.contains(name)) directory_.abandon(name);
  return {};
}

Outcome State::on(const entry::EndHour& end) {
  outcomes_.end_hour(end.hour, end.born_before_s);
  return {};
}

Outcome State::on(const entry::StartMoves& start) {
  roster_.start(start.version, start.moves);
  return {};
}

Outcome State::on(const entry::FinishMove& finish) {
  roster_.finish(finish.group, finish.replicas);
  return {};
}

Outcome State::on(const entry::StartSplit& start) {
  roster_.split(start.version, start.children);
  return {};
}

Outcome State::on(const entry::FinishSplit& finish) {
  roster_.finish_split(finish.group);
  return {};
}

Outcome State::on(const entry::Purge& purge) {
  directory_.purge(purge.arrays,
                   purge.cause.have_expired ? "its time is up" : "its room is needed");
  return {};
}

Outcome State::on(const entry::OldSteps& old) {
  directory_.take_in_old_steps(old.part, old.is_last);
  return {};
}

std::optional<std::uint64_t> State::quota_of(const std::string& user) const {
  const auto found = map().users.find(user);
  return found == map().users.end() ? std::nullopt : found->second.quota_bytes;
}

Status State::make_room_for(const Edit& edit, const std::string& user) {
  const std::optional<ArrayInfo> wanted = directory_.wanted_by(edit, user);
  if (!wanted) return {};
  const auto check = [&] { return directory_.check_share(*wanted, quota_of(wanted->owner)); };
  if (check().ok()) return {};
  directory_.remove_left_coordinates(*wanted);
  return check();
}

Status State::check_quota_as_format_3(const Edit& edit, const std::string& user) const {
  const auto check = [this](const ArrayInfo& added, const std::string& owner) {
    const std::optional<std::uint64_t> quota = quota_of(owner);
    return quota ? directory_.check_quota_as_format_3(added, owner, *quota) : Status{};
  };
  if (const auto* create = std::get_if<Create>(&edit)) return check(create->array, user);
  const auto* change = std::get_if<SetAttributes>(&edit);
  if (change == nullptr || !change->extend) return {};
  const auto array = directory_.open(change->name, user);
  if (!array.ok()) return {};
  const Index added = std::max<Index>(change->extend->end() - array->layout.length(), 0);
  return check(array->with_length(added), array->owner);
}

Outcome State::edit(const Create& create, const Origin& origin) {
  const LayoutSpec& layout = create.array.layout;
  if (layout.tier.first != 0 || !has_groups_for(map(), layout)) {
    return {fault(Code::kInvalid, "cannot create \"{}\": its layout is for a larger cluster",
                  create.array.name)};
  }
  return directory_.create(create.array, origin);
}

Outcome State::edit(const Remove& remove, const Origin& origin) {
  return directory_.remove_as_asked(remove, origin);
}

Outcome State::edit(const Rename& rename, const Origin& origin) {
  return directory_.rename(rename.from, rename.to, origin);
}

Outcome State::edit(const SetAttributes& change, const Origin& origin) {
  return {directory_.set_attributes(change, origin)};
}

Outcome State::edit(const Accept& accept, const Origin& origin) {
  return {directory_.accept(accept, origin)};
}

Outcome State::edit(const Amend& amend, const Origin& origin) {
  if (amend.decider) {  // The catalog may come to abort it.
    const CallId& transaction = amend.decider->transaction;
    if (user_of(transaction) != map().number_of(origin.user) ||
        number(transaction.group) >= map().groups.size())
      return {fault(Code::kDenied, "an extension must be decided by its own user's step")};
  }
  if (Status status = directory_.check(amend, origin); !status.ok()) return {status};
  directory_.amend(amend, origin);
  return {};
}

Outcome State::edit(const Publish& publish, const Origin& origin) {
  return directory_.publish(publish, origin);
}

Outcome State::edit(const Reinstate& reinstate, const Origin& origin) {
  Status status = roster_.check_room_for(reinstate.parts.users);
  if (status.ok()) status = directory_.reinstate(reinstate, origin);
  if (status.ok()) roster_.add_without_keys(reinstate.parts.users);
  return {status};
}

Outcome State::edit(const StartCopy& start, const Origin& origin) {
  return {directory_.start_copy(start, origin, std::bind_front(&State::quota_of, this))};
}

Outcome State::edit(const EndCopy& end, const Origin& origin) {
  return {directory_.end_copy(end, origin)};
}

Outcome State::edit(const Undelete& undelete, const Origin& origin) {
  return {directory_.undelete(undelete, origin, std::bind_front(&State::quota_of, this))};
}

Outcome State::edit(const SaveStep& save, const Origin& origin) {
  return {directory_.save_step(save.step, origin)};
}

Outcome State::edit(const ChangeJob& change, const Origin& origin) {
  return {directory_.change_job(change, origin)};
}

Outcome State::edit(const ChangeMembers& change, const Origin& origin) {
  if (!origin.user.empty()) {
    return {fault(Code::kDenied, "only the operator's key can add or drain nodes")};
  }
  return {roster_.change(change)};
}

Outcome State::edit(const Share& share, const Origin& origin) {
  for (const std::string& user : share.users()) {
    if (user == kEverybody) continue;
    if (Status known = check_user_exists(map(), user); !known.ok()) return {known};
  }
  const auto shared = directory_.share(share, origin);
  if (!shared.ok()) return {shared.status()};
  directory_.note_sharing();
  const auto [array, before] = *shared;
  if (share.right < before) roster_.note_unsharing();
  return {.array = share.right <= before ? array : ArrayId{}};
}

Outcome State::edit(const ChangeUser& change, const Origin& origin) {
  if (!origin.user.empty()) {
    return {
        fault(Code::kDenied, "only the operator's key can issue keys, revoke them or set quotas")};
  }
  directory_.count_change();
  return {roster_.change(change)};
}

}  // namespace tarn::catalog
