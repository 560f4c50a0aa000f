// The part of Directory that applies the ledgers' rules to its arrays.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {

Ledgers::Present Directory::present() const {
  return {[this](const std::string& name) {
            const auto found = entries_.find(name);
            return found == entries_.end() ? ArrayId{} : found->second.array.id;
          },
          [this](ArrayId array) { return grants_.contains(array) && !dropping_.contains(array); }};
}

Result<Ledgers::Named> Directory::arrays_of(const NamedStep& step, const std::string& user) const {
  Ledgers::Named arrays;
  for (const auto& [id, likely] : step.arrays) {
    const auto named = entries_.find(likely);
    const ArrayInfo* array =
        named != entries_.end() && named->second.array.id == id ? &named->second.array : find(id);
    if (array == nullptr && !step.is_idle)
      return fault(Code::kNotFound, "the array has been removed. Nothing was written");
    if (array != nullptr && !is_hidden(array->name) && grants_.at(id).right_of(user) != Right::none)
      arrays[array->name] = id;
  }
  return arrays;
}

Result<AskStep::Reply> Directory::ask(const AskStep& question, const std::string& user) const {
  const NamedStep step{question.name, ledgers_.token_of(user, question.name)};
  const Status status = ledgers_.check(user, step, {}, present());
  if (!status.ok() && status.code != Code::kExists) return status;
  return AskStep::Reply{!status.ok(), step.begun};
}

Status Directory::save_step(const NamedStep& step, const std::string& user) {
  const Result<Ledgers::Named> arrays = arrays_of(step, user);
  const Status status = ledgers_.check(
      user, step, arrays.ok() && !step.is_idle ? *arrays : Ledgers::Named{}, present());
  if (!status.ok() || !arrays.ok()) return status.ok() ? arrays.status() : status;
  ledgers_.save(user, step, *arrays);
  count_change();
  return {};
}

Status Directory::save_step_of(const Publish& publish, const std::string& user) {
  if (publish.step.name.empty()) return {};
  NamedStep step = publish.step;
  step.is_idle = publish.renames.empty();
  Ledgers::Named before;
  Ledgers::Named after;
  for (const auto& [from, to] : publish.renames) {
    after[to] = entries_.at(from).array.id;
    if (entries_.contains(to)) before[to] = entries_.at(to).array.id;
  }
  if (Status status = ledgers_.check(user, step, before, present()); !status.ok()) return status;
  for (const auto& [name, old] : before)
    if (StepName(step.name).is_alone && step.continued.contains(old))
      ledgers_.succeed(old, after.at(name));
  ledgers_.save(user, step, after);
  count_change();
  return {};
}

Status Directory::change_job(const ChangeJob& change, const Origin& origin) {
  const auto may_write = [&](ArrayId array) {
    return grants_.contains(array) && grants_.at(array).right_of(origin.user) == Right::write;
  };
  if (change.kind == ChangeJob::Kind::kSettle) {
    const auto is_catalogs = [](const blocks::Loss& loss) { return loss.group == kCatalogGroup; };
    Status status = ledgers_.settle(origin.user, change.subject, change.token);
    if (!status.ok() || std::ranges::none_of(doubted_.losses, is_catalogs) ||
        std::ranges::none_of(ledgers_.unaccounted(), may_write))
      return status;
    return fault(Code::kInvalid,
                 "its record may have gone when a loss was accepted, so neither answer is sure. "
                 "Check your arrays, and then name them to `tarn accept --resume-steps`");
  }
  count_change();
  const JobKey key{origin.user, change.subject};
  if (change.kind == ChangeJob::Kind::kForget) return ledgers_.forget(key, change.is_prefix);
  if (change.kind != ChangeJob::Kind::kAccept) {
    if (Status status = check_owned(change.subject, origin); !status.ok()) return status;
    const ArrayId array = entries_.at(change.subject).array.id;
    change.kind == ChangeJob::Kind::kResume ? ledgers_.account_for(array)
                                            : ledgers_.release(origin.user, change.subject, array);
    return {};
  }
  const auto arrays = ledgers_.accept(key, change.is_prefix, present());
  if (!arrays.ok()) return arrays.status();
  for (const ArrayId array : *arrays)
    if (may_write(array)) ledgers_.account_for(array);
  return {};
}

void Directory::take_in_old_steps(JobRecords part, bool is_last) {
  if (ledgers_.is_ready()) return;
  later_.unused = {};
  unused_ = {};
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
