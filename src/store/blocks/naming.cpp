// The part of GroupState that keeps the names of steps, and their receipts.
#include <algorithm>

#include "store/blocks/group_state.hpp"

namespace tarn::blocks {

void GroupState::take_name(const std::string& name, NameHolder holder) {
  if (!holder.attempt.terms.supersedes || !has_results(record_of(name).wrote))
    return set_holder(name, std::move(holder));
  const NameRecord old = record_of(name);
  history_.later.superseded[name].push_back({old.wrote,
                                             {.is_idle = old.is_idle,
                                              .receipts_in = old.receipts_in,
                                              .terms = {old.spread, false, old.map_version}}});
  set_holder(name, std::move(holder));
}

void GroupState::set_holder(const std::string& name, NameHolder holder) {
  Try& attempt = holder.attempt;
  calls_.free_name(name);
  calls_.close_name(name, true);
  written_under_[name] = std::move(holder.wrote);
  history_.idle.erase(name);
  history_.receipts_in.erase(name);
  if (!attempt.receipts_in.empty()) history_.receipts_in[name] = std::move(attempt.receipts_in);
  if (attempt.is_idle) history_.idle[name] = applied_;
  history_.later.taken[name] = {applied_, std::move(attempt.terms.spread),
                                attempt.terms.map_version};
}

bool GroupState::has_results(const Written& wrote) const {
  return std::ranges::any_of(wrote, [this](const auto& item) {
    return item.second != kStepMark && !is_dropped(item.first);
  });
}

void GroupState::pass_names_on(const Succession& succession) {
  if (succession.forebears.empty()) return;
  for (auto& [name, wrote] : written_under_)
    succession.apply_to(wrote, history_.later.taken[name].spread);
  for (auto& [name, holders] : history_.later.superseded) {
    for (NameHolder& old : holders) succession.apply_to(old.wrote, old.attempt.terms.spread);
  }
  transactions_.pass_names_on(succession);
}

void GroupState::give_names_back() {
  for (auto& [name, holders] : history_.later.superseded) {
    const Written present = record_of(name).wrote;
    std::erase_if(holders, [&](NameHolder old) {
      std::erase_if(old.wrote, [&](const auto& item) { return present.contains(item.first); });
      return !has_results(old.wrote);
    });
    if (holders.empty() || has_results(present)) continue;
    if (const std::optional<ArrayId> mark = mark_in(present)) {  // It has replaced any earlier one.
      std::erase_if(holders.back().wrote,
                    [](const auto& item) { return item.second == kStepMark; });
      holders.back().wrote[*mark] = kStepMark;
    }
    set_holder(name, std::move(holders.back()));
    holders.pop_back();
  }
  std::erase_if(history_.later.superseded, [](const auto& item) { return item.second.empty(); });
}

Fate GroupState::fate_under(const std::string& name, Try attempt) const {
  if (transactions_.reserve(name)) return Fate::kAborted;
  // Nothing tells how early a try began in a history that is lost.
  if (attempt.begun > 0 && is_lost(attempt.begun - 1)) attempt.begun = 1;
  const NameUse use = use_of(name);
  if (use != NameUse::kFree && use != NameUse::kLapsed &&
      !history_.was_idle_before(name, attempt.begun) &&
      !(attempt.terms.supersedes && history_.was_taken_before(name, attempt.begun)) &&
      !(attempt.replaces_unlisted && record_of(name).is_unlisted()))
    return Fate::kNameTaken;
  // Entries of format 3 don't say when they began, and must be replayed as they were first applied.
  const bool is_denied = attempt.begun == 0 ? calls_.find_name(name) == false
                                            : history_.is_denied_since(name, attempt.begun);
  return is_denied ? Fate::kNameRuledOut : Fate::kApplied;
}

// Every group drops an array before its removal returns, whether or not it held any of its blocks.
NameUse GroupState::use_of(const std::string& name) const {
  if (!calls_.find_name(name).value_or(false)) return NameUse::kFree;
  const auto written = written_under_.find(name);
  if (written == written_under_.end()) return NameUse::kApplied;
  const auto dropped = std::ranges::count_if(
      written->second, [this](const auto& item) { return is_dropped(item.first); });
  if (dropped == 0) return NameUse::kApplied;
  return dropped == std::ssize(written->second) ? NameUse::kLapsed : NameUse::kPartlyLapsed;
}

NameRecord GroupState::record_of(const std::string& name) const {
  NameRecord record{
      .use = use_of(name), .is_idle = history_.idle.contains(name), .as_of = applied_ + 1};
  if (written_under_.contains(name)) record.wrote = written_under_.at(name);
  if (history_.receipts_in.contains(name)) record.receipts_in = history_.receipts_in.at(name);
  if (const auto taken = history_.later.taken.find(name); taken != history_.later.taken.end()) {
    record.spread = taken->second.spread;
    record.map_version = taken->second.map_version;
  }
  for (const auto& [array, then] : record.wrote)
    if (is_dropped(array)) record.gone.insert(array);
  return record;
}

ListNames::Reply GroupState::saved_names() const {
  ListNames::Reply names;
  for (const std::string& name : calls_.applied_names())
    names.applied.emplace_hint(names.applied.end(), name, record_of(name));
  for (const auto& [id, prepared] : transactions_.prepared()) {
    const auto& [name, holder] = prepared.reservation;
    if (!name.empty()) names.reserved[name] = {.use = NameUse::kApplied, .wrote = holder.wrote};
  }
  return names;
}

Outcome GroupState::on(RestoreNames entry) {
  for (auto& [name, saved] : entry.names) {
    const NameRecord old = record_of(name);
    const bool is_in_use = old.use != NameUse::kFree && old.use != NameUse::kLapsed;
    const bool has_arrays = std::ranges::any_of(
        saved.wrote, [this](const auto& item) { return !is_dropped(item.first); });
    if (is_in_use && !(entry.terms.supersedes && has_arrays)) continue;
    Try attempt{.is_idle = saved.is_idle, .terms = {.supersedes = is_in_use}};
    for (const auto& [array, then] : saved.wrote) {
      const auto groups = entry.terms.spread.find(array);
      if (groups != entry.terms.spread.end()) attempt.terms.spread.insert(*groups);
    }
    const std::optional<ArrayId> mark = mark_in(old.wrote);
    if (mark && !is_dropped(*mark) && !mark_in(saved.wrote)) saved.wrote[*mark] = kStepMark;
    take_name(name, {std::move(saved.wrote), std::move(attempt)});
  }
  return {};
}

// A backup lists the receipts that are no later than the array's last change.
void GroupState::add_receipt(ArrayId array, Receipts::Key key) {
  receipts_.add(array, key, versions_.last_changed(array));
}

Outcome GroupState::on(const AddReceipts& entry) {
  if (Status exists = check_exists(entry.array); !exists.ok()) return {exists};
  for (const Receipts::Key key : entry.keys) add_receipt(entry.array, key);
  return {};
}

Outcome GroupState::on(const ResumeSteps& entry) {
  if (Status exists = check_exists(entry.array); !exists.ok()) return {exists};
  receipts_.erase(entry.array, Receipts::kBeingRestored);
  if (entry.only_from_restore) return {};
  receipts_.erase(entry.array, Receipts::kAcceptedLoss);
  receipts_.erase(entry.array, Receipts::kUndone);
  receipts_.erase(entry.array, Receipts::kPerhapsUndone);
  return {};
}

// A restore in format 5 gave receipts a later index than their blocks.
LogIndex GroupState::index_for_receipts(ArrayId array, LogIndex at) const {
  return versions_.last_changed(array) <= at ? applied_ : at;
}

Receipts::Keys GroupState::receipts_at(LogIndex at) const {
  return receipts_.keys_at([&](ArrayId array) { return index_for_receipts(array, at); });
}

bool GroupState::has_receipt(const std::string& name, const BlockSets& blocks) const {
  const std::optional<Receipts::Key> key = Receipts::key_of(name);
  return key && std::ranges::any_of(blocks, [&](const auto& item) {
           return receipts_.find(item.first, *key).has_value();
         });
}

Status GroupState::check_resolved(const std::string& name) const {
  const std::optional<Receipts::Key> key = Receipts::key_of(name);
  for (const auto& [id, prepared] : transactions_.prepared()) {
    if (key && prepared.receipt.name == key)
      return {Code::kBusy, "a step of this name is being saved"};
  }
  return {};
}

Result<FindReceipts::Reply> GroupState::find_receipts(const FindReceipts& request) const {
  if (family_.is_retired()) return has_split();
  if (Status resolved = check_resolved(request.name); !resolved.ok()) return resolved;
  const std::optional<Receipts::Key> key = Receipts::key_of(request.name);
  FindReceipts::Reply found;
  for (const ArrayId array : request.arrays) {
    const auto has = [&](Receipts::Key one) { return receipts_.find(array, one).has_value(); };
    if (key && has(*key)) found.holders.insert(array);
    if (has(Receipts::kAcceptedLoss)) found.accepted.insert(array);
    if (has(Receipts::kUndone)) found.undone.insert(array);
    if (has(Receipts::kPerhapsUndone)) found.perhaps_undone.insert(array);
    if (has(Receipts::kBeingRestored)) found.being_restored.insert(array);
  }
  return found;
}

Result<bool> GroupState::has_writes(const HasWrites& request, bool has_gone_back) const {
  const std::optional<Receipts::Key> key = Receipts::key_of(request.name);
  if (!key) return false;
  if (request.arrays.empty() && family_.is_retired()) return has_split();
  if (request.arrays.empty() && receipts_.contains(*key)) return true;
  std::optional<bool> are_whole;
  std::size_t dropped = 0;
  for (const ArrayId array : request.arrays) {
    if (is_dropped(array)) ++dropped;
    if (const auto is_whole = receipts_.find(array, *key))
      are_whole = are_whole.value_or(true) && *is_whole;
  }
  if (are_whole) return *are_whole;
  if (dropped > 0 && dropped == request.arrays.size()) return true;
  if (Status resolved = check_resolved(request.name); !resolved.ok()) return resolved;
  return (dropped > 0 || request.wrote_others) && (!has_gone_back || request.follows_losses);
}

}  // namespace tarn::blocks
