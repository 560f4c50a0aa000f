// The part of Directory that applies the ledgers' rules to its arrays.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {

Ledgers::Present Directory::present() const {
  return {[this](const std::string& user, const std::string& name) -> Ledgers::Holder {
            const auto found = entries_.find(name);
            if (found == entries_.end()) return {};
            const ArrayInfo& array = found->second.array;
            return {array.id, array.owner != user,
                    grants_.at(array.id).right_of(user) != Right::none, found->second.naming.by};
          },
          [this](ArrayId array) { return grants_.contains(array) && !dropping_.contains(array); }};
}

Ledgers::Named Directory::with_names(const std::set<ArrayId>& arrays,
                                     const std::string& user) const {
  Ledgers::Named named;
  for (const auto& [array, name] : names_of(arrays, user))
    if (!is_hidden(name)) named[name] = array;
  return named;
}

Result<Ledgers::Uses> Directory::uses_of(const NamedStep& step, const Origin& origin) const {
  Ledgers::Uses uses{.read = with_names(step.later.read, origin.user), .program = origin.program};
  for (const auto& [id, opened] : step.arrays) {
    const ArrayInfo* array = find(id);
    if (array == nullptr && !step.is_idle)
      return fault(Code::kNotFound, "the array has been removed. Nothing was written");
    if (array == nullptr || is_hidden(array->name) ||
        grants_.at(id).right_of(origin.user) == Right::none)
      continue;
    uses.after[array->name] = id;
    // A program knows what it has renamed itself.
    if (ledgers_.is_strict() && !step.is_idle && !opened.empty() && !is_hidden(opened) &&
        opened != array->name && entries_.at(array->name).naming.by != origin.program)
      uses.opened[opened] = id;
  }
  if (!step.is_idle) uses.before = uses.after;
  return uses;
}

Result<AskStep::Reply> Directory::ask(const AskStep& question, const std::string& user) const {
  const NamedStep step{question.name, ledgers_.token_of(user, question.name)};
  Status status = ledgers_.check(user, step, {}, present());
  const bool is_saved = status.code == Code::kExists;
  if (is_saved) status = ledgers_.check_open(user, question.name, question.open);
  if (is_saved && status.ok())
    status = ledgers_.check_reset(user, question.name, with_names(question.reset, user), present());
  if (!status.ok()) return status;
  return AskStep::Reply{is_saved, step.begun};
}

Status Directory::save_step(const NamedStep& step, const Origin& origin) {
  const Result<Ledgers::Uses> uses = uses_of(step, origin);
  const Status status =
      ledgers_.check(origin.user, step, uses.ok() ? *uses : Ledgers::Uses{}, present());
  if (!status.ok() || !uses.ok()) return status.ok() ? uses.status() : status;
  ledgers_.save(origin.user, step, *uses);
  count_change();
  return {};
}

Status Directory::save_step_of(const Publish& publish, const Origin& origin) {
  NamedStep step = publish.step;
  step.is_idle = publish.renames.empty();
  const bool is_named = !step.name.empty();
  Ledgers::Uses uses{.program = origin.program};
  for (const auto& [from, to] : publish.renames) {
    uses.after[to] = entries_.at(from).array.id;
    if (entries_.contains(to)) uses.before[to] = entries_.at(to).array.id;
  }
  if (is_named)
    if (Status status = ledgers_.check(origin.user, step, uses, present()); !status.ok())
      return status;
  for (const auto& [name, array] : uses.after)
    if (publish.foreign.names.contains(name)) ledgers_.note_foreign_steps(array);
  for (const auto& [name, old] : uses.before) {
    const bool is_continued = step.continued.contains(old);
    if (ledgers_.is_strict() && (is_named || is_continued))
      ledgers_.note_heir(old, uses.after.at(name));
    if (is_named && is_continued && (ledgers_.is_strict() || StepName(step.name).is_alone))
      ledgers_.succeed(old, uses.after.at(name));
  }
  // What is saved from one array of its own shape may as well be a copy of that.
  if (const auto& read = publish.terms.premises.arrays;
      !is_named && ledgers_.is_strict() && read.size() == 1) {
    const ArrayInfo* source = find(*read.begin());
    for (const auto& [name, array] : uses.after)
      if (source != nullptr && source->layout.extents == find(array)->layout.extents)
        ledgers_.note_heir(source->id, array);
  }
  if (!is_named) return {};
  if (step.is_idle && ledgers_.is_strict()) {
    std::set<ArrayId> read = publish.terms.premises.arrays;
    for (const auto& [name, seen] : publish.terms.premises.names)
      if (entries_.contains(name)) read.insert(entries_.at(name).array.id);
    uses.read = with_names(read, origin.user);
  }
  ledgers_.save(origin.user, step, uses);
  count_change();
  return {};
}

Status Directory::settle_step(const ChangeJob& change, const std::string& user) {
  const auto is_catalogs = [](const blocks::Loss& loss) { return loss.group == kCatalogGroup; };
  const JobKey job{user, StepName(change.subject).job};
  const auto may_hold_it = [&](ArrayId id) {
    const ArrayInfo* array = find(id);
    return may_write(user, id) && (array == nullptr || !ledgers_.is_vouched(job, array->name, id));
  };
  Status status = ledgers_.settle(user, change.subject, change.token, present());
  if (!status.ok() || std::ranges::none_of(doubted_.losses, is_catalogs) ||
      std::ranges::none_of(ledgers_.unaccounted(), may_hold_it))
    return status;
  return fault(Code::kInvalid,
               "its record may have gone when a loss was accepted, so neither answer is sure. "
               "Check your arrays, and then name them to `tarn accept --resume-steps`");
}

bool Directory::may_write(const std::string& user, ArrayId array) const {
  return grants_.contains(array) && grants_.at(array).right_of(user) == Right::write;
}

Status Directory::change_job(const ChangeJob& change, const Origin& origin) {
  if (change.kind == ChangeJob::Kind::kSettle) return settle_step(change, origin.user);
  const JobKey key{change.terms.user.value_or(origin.user), change.subject};
  if (!origin.user.empty() && key.first != origin.user)
    return fault(Code::kDenied, "only the operator's key can change another user's job");
  count_change();
  if (change.kind == ChangeJob::Kind::kForget) {
    // A job may have the name of another's step. While that step's error advises the command, the
    // command means the step. With its language in front, the name is that of no job.
    const std::string step = std::string(kPythonsPrefix) + key.second;
    const auto is_refused = [&](const std::string& name) {
      return ledgers_.check(key.first, {name}, {}, present()).code == Code::kInvalid;
    };
    if (ledgers_.is_strict() && !change.terms.only_own_changes && !change.is_prefix &&
        !StepName(step).is_alone && (is_refused(key.second) || is_refused(step)) &&
        ledgers_.forget({key.first, step}, false, present()).ok())
      return {};
    return ledgers_.forget(key, change.is_prefix, present());
  }
  if (change.kind != ChangeJob::Kind::kAccept) {
    if (Status status = check_owned(change.subject, origin); !status.ok()) return status;
    const ArrayId array = entries_.at(change.subject).array.id;
    change.kind == ChangeJob::Kind::kResume ? ledgers_.account_for(array)
                                            : ledgers_.release(origin.user, change.subject, array);
    return {};
  }
  const auto only = change.terms.only_own_changes ? std::optional(origin.program) : std::nullopt;
  const auto arrays = ledgers_.accept(key, change.is_prefix, only, change.terms.cleared, present());
  if (!arrays.ok() || ledgers_.is_strict()) return arrays.status();
  for (const ArrayId array : *arrays)
    if (may_write(origin.user, array)) ledgers_.account_for(array);
  return {};
}

// Release 0.5.0 passed the names of Python's steps on to a successor only as its groups dropped the
// array. Those that still have to drop it won't.
void Directory::note_old_successors(const Publish& publish) {
  for (const auto& [from, to] : publish.renames) {
    const ArrayId successor = entries_.at(from).array.id;
    if (!entries_.contains(to) || !publish.terms.old_successors.contains(successor)) continue;
    const ArrayId old = entries_.at(to).array.id;
    for (auto& [forebear, latest] : old_.successors)
      if (latest.first == old) latest.first = successor;
    old_.successors[old].first = successor;
    later_.old_names.first[successor] = later_.old_names.first[old];
  }
}

void Directory::make_ledgers_strict() {
  if (ledgers_.is_strict()) return;
  Ledgers::Named arrays;
  for (const ArrayInfo* array : all_arrays()) arrays[array->name] = array->id;
  ledgers_.become_strict(arrays);
}

Past Directory::past() const {
  Past past{.names = later_.old_names.first};
  for (const auto& [old, latest] : old_.successors) past.successors[old] = latest.first;
  return past;
}

void Directory::take_in_old_steps(JobRecords part, bool is_last) {
  if (ledgers_.is_ready()) return;
  if (is_last || !ledgers_.is_strict()) {
    later_.old_names = {};
    old_ = {};
  }
  ledgers_.take_in(std::move(part), is_last);
  std::set<ArrayId> in_doubt;
  for (const auto& [array, mark] : doubted_.marks) in_doubt.insert(array);
  ledgers_.note_loss(in_doubt);
}

std::vector<const ArrayInfo*> Directory::all_arrays() const {
  std::vector<const ArrayInfo*> arrays;
  for (const auto& [name, entry] : entries_)
    if (!is_hidden(name)) arrays.push_back(&entry.array);
  return arrays;
}

}  // namespace tarn::catalog
