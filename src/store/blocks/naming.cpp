// The part of GroupState that keeps the names of extensions. Up to release 0.5.0 it kept those of
// all steps, and most of it serves only to replay those logs.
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

Result<ListNames::Reply> GroupState::saved_names(const std::set<std::uint64_t>& sought) const {
  for (const auto& [id, prepared] : transactions_.prepared())
    if (!prepared.reservation.name.empty()) return being_saved();
  ListNames::Reply names;
  receipts_.for_each([&](ArrayId array, const Receipts::Key& key) {
    if (!key.is_of_step()) return;
    names.receipts.insert(key.checksum);
    if (sought.contains(key.checksum)) names.holders.insert(array);
  });
  for (const std::string& name : calls_.applied_names())
    names.applied.emplace_hint(names.applied.end(), name, record_of(name));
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

Outcome GroupState::on(const AddReceipts& entry) {
  if (Status exists = check_exists(entry.array); !exists.ok()) return {exists};
  for (const Receipts::Key key : entry.keys) receipts_.add(entry.array, key);
  return {};
}

Outcome GroupState::on(const ResumeSteps& entry) {
  if (Status exists = check_exists(entry.array); !exists.ok()) return {exists};
  if (!entry.only_from_restore) receipts_.erase(entry.array, Receipts::kAcceptedLoss);
  return {};
}

bool GroupState::has_receipt(const std::string& name, const BlockSets& blocks) const {
  const std::optional<Receipts::Key> key = Receipts::key_of(name);
  return key && std::ranges::any_of(
                    blocks, [&](const auto& item) { return receipts_.has(item.first, *key); });
}

}  // namespace tarn::blocks
