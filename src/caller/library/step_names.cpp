#include "caller/library/step_names.hpp"

#include <algorithm>

#include "caller/library/jobs.hpp"
#include "caller/library/records.hpp"
#include "caller/library/runtime.hpp"
#include "store/catalog/former_names.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/numbering.hpp"

namespace tarn::library {
namespace {

using blocks::NameUse;

Status partly_lapsed() {
  return fault(Code::kInvalid,
               "it was saved before, and some of the arrays that it wrote have since been removed, "
               "but not all. So it can neither be skipped nor run again, and has written nothing. "
               "Remove the others too, or give it a new name");
}

Status replaced(const std::string& name, const std::optional<std::string>& mark) {
  return fault(Code::kInvalid,
               "it was saved before, but the \"{0}\" that it wrote has since been renamed or "
               "removed, and another array is now \"{0}\". So it can neither be skipped nor run "
               "again, and has written nothing. Give it a new name{1}",
               name, mark ? fmt::format(", or remove \"{}\" to have it run again", *mark) : "");
}

Status after_accepted_loss(const std::string& name) {
  return fault(Code::kInvalid,
               "a loss was accepted for \"{}\", or for the array that its values came from. The "
               "step may have been lost while later ones were kept, so it has written nothing. "
               "Check the job's arrays, and then name that one to `tarn accept --resume-steps`",
               name);
}

Status perhaps_undone(const std::string& mark) {
  return fault(Code::kInvalid,
               "it was saved before, but there is no list of its results, and arrays have "
               "since been restored as they were before it. So it can neither be skipped nor run "
               "again. If it saved any of those, remove \"{}\" to have it run again. Otherwise "
               "leave it out",
               mark);
}

Status perhaps_taken_back(const std::string& mark) {
  return fault(Code::kInvalid,
               "it was saved before, but its results have been removed or renamed, and a restore "
               "may have taken back what was made of them. So it can neither be skipped nor run "
               "again. Restore all the job's arrays, or remove \"{0}\" to have it run again, or "
               "run `tarn accept --resume-steps \"{0}\"` to have it skipped",
               mark);
}

template <class Message>
Result<typename Message::Reply> ask_group(loops::Program& program, const Message& message) {
  return program.connection->ask<typename Message::Reply>(
      [&](store::Client& store, auto done) { store.cluster().call(message, std::move(done)); });
}

Result<catalog::NamesOf::Reply> names_of(loops::Program& program, std::set<ArrayId> arrays) {
  if (arrays.empty()) return catalog::NamesOf::Reply{};
  return ask_group(program, catalog::NamesOf{std::move(arrays)});
}

Result<Record> open_named(loops::Program& program, const std::string& name) {
  return program.connection->ask<Record>(
      [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
}

std::string redoing_of(ArrayId result) { return fmt::format("\tredone\t{}", number(result)); }

// If so, the array that has the name now may be from the same backup.
bool had_lost_before_restore(const std::vector<std::string>& names, const std::string& name) {
  const auto restored = std::ranges::find(names, catalog::kRestoredMark);
  return restored != names.end() && std::find(restored, names.end(), name) == names.end();
}

// Any program may have renamed them since this one opened them. It leaves out those that are gone.
blocks::Written with_last_names(const catalog::NamesOf::Reply& histories) {
  blocks::Written named;
  for (const auto& [array, names] : histories)
    if (!names.empty()) named[array] = names.back();
  return named;
}

}  // namespace

NamedTry::NamedTry(loops::Program& program, const std::string& name, Language language)
    : program_(program),
      given_name_(name),
      language_(language),
      name_(recorded_name(name, language)),
      what_(fmt::format("the step named \"{}\"", name)),
      record_(read_record()) {
  while (record_.use != NameUse::kFree && record_.use != NameUse::kLapsed && !was_mark_removed()) {
    if (const std::optional<Survey> found = survey()) {
      plan_ = plan_for(*found);
      return;
    }
  }
  if (was_mark_removed()) plan_ = Plan::kRunAgain;
}

blocks::NameRecord NamedTry::read_record() const {
  return checked(what_,
                 program_.connection->ask<blocks::NameRecord>([&](store::Client& store, auto done) {
                   store.use_of_name(name_, std::move(done));
                 }));
}

blocks::FindReceipts::Reply NamedTry::find_receipts(
    const std::vector<store::Placed>& arrays) const {
  return find_receipts(arrays, name_);
}

blocks::FindReceipts::Reply NamedTry::find_receipts(const std::vector<store::Placed>& arrays,
                                                    const std::string& name) const {
  return checked(what_, program_.connection->ask<blocks::FindReceipts::Reply>(
                            [&](store::Client& store, auto done) {
                              store::find_receipts(store.cluster(), name, arrays, std::move(done));
                            }));
}

std::vector<std::string> NamedTry::redone() const {
  std::vector<std::string> names;
  for (const auto& [array, then] : record_.wrote)
    if (is_asked_again() && then != blocks::kStepMark) names.push_back(redoing_of(array));
  return names;
}

std::optional<ArrayId> NamedTry::mark() const {
  const std::optional<ArrayId> mark = blocks::mark_in(record_.wrote);
  return mark && !record_.gone.contains(*mark) ? mark : std::nullopt;
}

bool NamedTry::has_bare_mark() const {
  if (mark()) return false;
  const Result<Record> array = open_named(program_, usual_mark_name());
  for (const Code code : {Code::kNotFound, Code::kDenied, Code::kInvalid, Code::kLimit})
    if (array.code() == code) return false;
  if (checked(what_, array).owner != program_.connection->user() || !store::may_be_mark(*array))
    return false;
  const auto held = find_receipts({store::Placed::of(*array, *program_.connection->map())});
  if (!held.undone.empty() || !held.being_restored.empty())
    raise(what_, perhaps_undone(array->name));
  // It may have had a record and a receipt, and lost both.
  if (!held.accepted.empty()) raise(what_, after_accepted_loss(array->name));
  if (held.holders.empty())
    return name_now(array->id).has_value();  // Or else they have just gone with it.
  if (NamedTry(program_, given_name_, language_).is_skipped())
    return true;  // A rival has just saved it.
  raise(what_, record_.epoch > 0 ? store::saved_in_part() : store::saved_in_original());
}

// One that was removed because it was in doubt asks for nothing.
bool NamedTry::was_mark_removed() const {
  const std::optional<ArrayId> mark = blocks::mark_in(record_.wrote);
  if (!mark || !record_.gone.contains(*mark)) return false;
  if (!record_.spread.contains(*mark)) return true;
  const auto groups = store::heirs_of(*program_.connection->map(), record_.spread.at(*mark));
  return std::ranges::all_of(groups, [&](GroupId group) {
    return checked(what_, ask_group(program_, blocks::WasApplied{group})).epoch == 0;
  });
}

std::optional<NamedTry::Survey> NamedTry::survey() {
  const blocks::NameRecord seen = record_;
  std::set<ArrayId> arrays;
  for (const auto& [array, then] : seen.wrote) arrays.insert(array);
  catalog::NamesOf::Reply histories = checked(what_, names_of(program_, arrays));
  bool is_any_missing = false;
  for (const ArrayId array : arrays) {
    if (histories.contains(array) || seen.gone.contains(array)) continue;
    is_any_missing = true;
    // The recording group may have gone back to before it heard of a removal.
    if (seen.epoch > 0) record_.gone.insert(array);
  }
  const blocks::FindReceipts::Reply noted = notes_on_mark();
  const bool is_unsure = !noted.being_restored.empty();
  Survey found{.is_undone = !is_unsure && !noted.undone.empty(),
               .is_perhaps_undone = is_unsure || !noted.perhaps_undone.empty()};
  if (const std::optional<ArrayId> own = mark(); own && histories.contains(*own))
    found.is_any_unfinished = catalog::is_pending(histories.at(*own).back());
  for (const auto& [array, then] : seen.wrote)
    if (then != blocks::kStepMark) survey_one(array, histories[array], found);
  if (!found.replaced && !is_any_missing) return found;
  // The recording group may have had yet to hear of a removal, or of a successor.
  for (const ArrayId array : arrays)
    checked(what_, ask_group(program_, catalog::FinishRemoval{array}));
  blocks::NameRecord now = read_record();
  if (now.wrote == seen.wrote && now.gone == seen.gone) return found;
  record_ = std::move(now);
  return std::nullopt;
}

void NamedTry::survey_one(ArrayId array, const std::vector<std::string>& names,
                          Survey& found) const {
  const std::string& then = record_.wrote.at(array);
  const auto after_then = std::find(names.rbegin(), names.rend(), then).base();
  std::set<std::string> since(after_then, names.end());
  if (!then.empty()) since.insert(then);
  if (!names.empty()) since.erase(names.back());
  found.is_any_unfinished |=
      !names.empty() && names.back() != then && catalog::is_pending(names.back());
  // Format 5 left no mark for the names that it forgot.
  found.lacks_names |=
      after_then == names.begin() && (since.contains(catalog::kForgottenMark) ||
                                      names.size() > catalog::FormerNames::kMostForArray);
  bool is_in_place = !record_.gone.contains(array);
  found.is_any_at_home |= is_in_place && !names.empty() && names.back() == then;
  for (const std::string& name : since) {
    if (catalog::FormerNames::is_mark(name)) continue;
    const Holder holder = holder_of(name, array, found.is_undone);
    if (holder == Holder::kNone || holder == Holder::kLaterResult) continue;
    if (holder == Holder::kCopy) {
      is_in_place = found.is_any_at_home = true;
      continue;
    }
    found.replaced = name;
    if (holder == Holder::kOther || had_lost_before_restore(names, name)) continue;
    found.is_any_restored = true;
    is_in_place = false;
  }
  found.is_any_in_place |= is_in_place;
}

NamedTry::Holder NamedTry::holder_of(const std::string& name, ArrayId own, bool is_undone) const {
  const Result<Record> now = open_named(program_, name);
  if (now.code() == Code::kNotFound || checked(what_, now).id == own) return Holder::kNone;
  std::vector<std::string> names = checked(what_, names_of(program_, {now->id}))[now->id];
  if (names.empty() || names.back() != name) return holder_of(name, own, is_undone);
  const auto was_named_by = [&](std::string_view giver) {
    return names.size() > 1 && names.end()[-2] == giver;
  };
  if (!mark()) return was_named_by(catalog::kRestoredMark) ? Holder::kRestored : Holder::kOther;
  // The step's name still stands, whatever has become of its results.
  const std::vector placed{store::Placed::of(*now, *program_.connection->map())};
  const auto held = find_receipts(placed);
  if (!held.accepted.empty()) return Holder::kOther;
  if (!held.holders.empty()) return Holder::kCopy;
  std::erase(names, catalog::kRestoredMark);
  const bool is_later = !is_undone && was_named_by(catalog::kStepsResultMark) &&
                        find_receipts(placed, redoing_of(own)).holders.empty();
  return is_later ? Holder::kLaterResult : Holder::kOther;
}

blocks::FindReceipts::Reply NamedTry::notes_on_mark() const {
  const std::optional<ArrayId> array = mark();
  if (!array) return {};
  // A restore may have put it in a record that doesn't list its groups.
  const catalog::GroupRange tier = program_.connection->map()->last_tier();
  RangeSet groups;
  groups.add(tier.first, tier.end());
  if (record_.spread.contains(*array)) groups = record_.spread.at(*array);
  return find_receipts({{*array, store::heirs_of(*program_.connection->map(), groups)}});
}

NamedTry::Plan NamedTry::plan_for(const Survey& found) const {
  if (record_.is_unlisted()) {
    const bool are_all_old = std::ranges::all_of(
        program_.arrays.census().live,
        [](const auto& open) { return catalog::is_from_before_runs(open.second->spec.id); });
    return are_all_old ? Plan::kSkip : Plan::kRun;
  }
  // A step that wrote nothing gives no sign of which arrays are its job's. So if any that it could
  // have written is gone, it runs, and what it writes now decides.
  if (record_.is_idle) {
    const bool is_as_before = record_.gone.empty() && !found.replaced && !found.lacks_names;
    return is_as_before && !record_.wrote.empty() ? Plan::kSkip : Plan::kRun;
  }
  if (record_.gone.size() == record_.wrote.size() ||
      (found.is_any_restored && !found.is_any_in_place) ||
      (found.is_undone && !found.is_any_at_home))
    return Plan::kRunOnOthers;
  if (const std::optional<ArrayId> own = mark();
      own && found.is_perhaps_undone && !found.is_any_at_home)
    raise(what_, perhaps_taken_back(name_now(*own).value_or(usual_mark_name())));
  if (!record_.gone.empty() && !mark()) raise(what_, partly_lapsed());
  if (record_.has_lost_writes) raise(what_, store::saved_in_part());
  if (found.replaced)
    raise(what_, replaced(*found.replaced, mark() ? name_now(*mark()) : std::nullopt));
  if (found.is_any_unfinished)
    raise(what_, fault(Code::kInvalid,
                       "it was saved before, in arrays that have no names yet, as a restore is "
                       "unfinished or a loss was accepted. It has written nothing. Finish the "
                       "restore, or give it a new name"));
  return found.lacks_names ? Plan::kSeeWhatItWrites : Plan::kSkip;
}

std::optional<store::Naming> NamedTry::naming_for(const std::set<ArrayId>& written) const {
  std::vector<store::Placed> arrays;
  for (const ArrayId id : written) {
    const loops::Arrays::Pointer known = program_.arrays.find(id);
    store::Placed& placed = arrays.emplace_back(store::Placed{id});
    // An extension's name is new, and its array must be able to grow after a loss.
    if (is_made_up(name_)) continue;
    if (known) {
      placed.groups = program_.in_last_tier(known)->groups;
      continue;
    }
    const catalog::GroupRange tier = program_.connection->map()->last_tier();
    for (std::uint32_t group = tier.first; group < tier.end(); ++group)
      placed.groups.push_back(GroupId{group});
  }
  std::optional<store::Naming> naming = naming_for(arrays);
  for (const store::Placed& array : arrays)
    if (naming && !is_made_up(name_) && !naming->wrote.at(array.array).empty()) leave_badge(array);
  return naming;
}

std::optional<store::Naming> NamedTry::naming_for(const std::vector<store::Placed>& written) const {
  // Settling a name would answer for the other language's step too, and only for its user's.
  store::Naming naming{.is_reused = true,
                       .attempt = {.begun = record_.as_of,
                                   .is_idle = written.empty(),
                                   .replaces_unlisted = record_.is_unlisted(),
                                   .terms = {.supersedes = plan_ != Plan::kRun}}};
  if (written.empty()) return idle_naming(std::move(naming));
  std::set<ArrayId> arrays;
  for (const store::Placed& placed : written) arrays.insert(placed.array);
  if (!are_new(arrays)) return std::nullopt;
  // The save would meet only the receipts in the groups that it writes, which may be others now.
  const blocks::FindReceipts::Reply found = find_receipts(written);
  const bool is_held = !is_asked_again() && !found.holders.empty();
  // A rival may have just saved it, and its arrays may have been removed since.
  if (is_held && NamedTry(program_, given_name_, language_).is_skipped()) return std::nullopt;
  naming.wrote = with_last_names(checked(what_, names_of(program_, arrays)));
  const auto is_there = [&](ArrayId array) { return naming.wrote.contains(array); };
  if (is_held && std::ranges::any_of(found.holders, is_there))
    raise(what_, record_.epoch > 0 ? store::saved_in_part() : store::saved_in_original());
  for (const ArrayId array : found.accepted)
    if (is_there(array)) raise(what_, after_accepted_loss(naming.wrote.at(array)));
  for (const ArrayId array : arrays) naming.wrote.try_emplace(array);
  return naming;
}

std::optional<store::Naming> NamedTry::idle_naming(store::Naming naming) const {
  if (record_.is_unlisted() || plan_ == Plan::kSeeWhatItWrites) return std::nullopt;
  std::set<ArrayId> open;
  for (const auto& [slot, array] : program_.arrays.census().live)
    if (open.size() < blocks::kMaxNamedArrays) open.insert(array->spec.id);
  naming.wrote = with_last_names(checked(what_, names_of(program_, open)));
  if (record_.is_idle && naming.wrote == record_.wrote) return std::nullopt;
  return naming;
}

bool NamedTry::are_new(const std::set<ArrayId>& written) const {
  if (is_asked_again()) return true;
  const auto is_old = [&](ArrayId array) {
    if (record_.is_unlisted()) return catalog::is_from_before_runs(array);
    return (record_.is_idle || plan_ != Plan::kRun) && record_.wrote.contains(array);
  };
  if (std::ranges::all_of(written, is_old)) return false;
  if (plan_ == Plan::kSeeWhatItWrites || std::ranges::any_of(written, is_old))
    raise(what_, fault(Code::kInvalid,
                       "it was saved before, and it now writes some arrays that are new to it, "
                       "while others are still there. So it can neither be skipped nor saved, and "
                       "has written nothing. Remove the others too, or give it a new name"));
  return true;
}

}  // namespace tarn::library
