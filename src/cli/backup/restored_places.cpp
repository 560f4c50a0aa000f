#include "cli/backup/restored_places.hpp"

#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

using blocks::Receipts;

const store::ReceiptKeys& receipts_of(const Receipts::Keys& receipts, ArrayId array) {
  static const store::ReceiptKeys kNone;
  return receipts.contains(array) ? receipts.at(array) : kNone;
}

Jobs jobs_of_step(const Receipts::Keys& receipts, const blocks::Written& wrote) {
  const std::optional<ArrayId> mark = blocks::mark_in(wrote);
  Jobs jobs;
  for (const auto& [array, then] : wrote) {
    if (mark && array != mark) continue;
    const store::ReceiptKeys& keys = receipts_of(receipts, array);
    jobs.insert(keys.begin(), keys.lower_bound(Receipts::kAcceptedLoss));  // Badges sort first.
  }
  return jobs;
}

// Those that have changed it under this name, outside their steps.
Jobs jobs_traced_in(const Receipts::Keys& receipts, ArrayId array, const std::string& name) {
  Jobs jobs;
  for (const blocks::ReceiptKey& key : receipts_of(receipts, array))
    if (const auto job = Receipts::job_of(key); job && key == Receipts::trace_of(*job, name))
      jobs.insert(*job);
  return jobs;
}

bool has_any_of(const Jobs& all, const Jobs& wanted) {
  return std::ranges::any_of(wanted, [&](const auto& job) { return all.contains(job); });
}

}  // namespace

RestoredPlaces::RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                               const std::vector<std::string>& selected)
    : contents_(contents) {
  store::ReceiptKeys held;
  Jobs traced;
  for (const catalog::ArrayInfo& array : chosen) {
    if (array.standing.is_tag || store::may_be_mark(array)) continue;
    restored_.insert(array.id);
    names_.insert(array.name);
    held.merge(store::ReceiptKeys(receipts_of(contents.receipts, array.id)));
    jobs_.merge(jobs_of_step(contents.receipts, {{array.id, array.name}}));
    traced.merge(jobs_traced_in(contents.receipts, array.id, array.name));
  }
  for (const std::string& text : selected)
    if (catalog::Selection(text).is_prefix()) prefixes_.push_back(text);
  for (const catalog::ArrayInfo& array : contents.arrays) saved_[array.id] = &array;
  Jobs incomplete;
  for (const auto& [name, step] : contents.steps) {
    if (step.is_idle || !backup_holds(name)) continue;
    const bool is_python = blocks::mark_in(step.wrote).has_value();
    const auto add_to = [&, &wrote = step.wrote](Jobs& jobs) {
      jobs.merge(jobs_of_step(contents.receipts, wrote));
    };
    if (const auto key = Receipts::key_of(name); is_python && key && held.contains(*key))
      add_to(jobs_);
    for (const auto& [array, then] : step.wrote) {
      if (then == blocks::kStepMark || !saved_.contains(array)) continue;
      const std::string& last = saved_.at(array)->name;
      if (last != then && restored_.contains(array))
        renaming_.merge(jobs_traced_in(contents.receipts, array, last));
      if (is_python && restored_.contains(array)) add_to(jobs_);
      if (is_python && !restored_.contains(array) && last == then) add_to(incomplete);
    }
  }
  std::ranges::set_difference(jobs_, incomplete, std::inserter(resumed_, resumed_.end()));
  resumed_.insert(traced.begin(), traced.end());
  jobs_.merge(traced);
}

bool RestoredPlaces::is_under_prefix(const std::string& name) const {
  return std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
    return catalog::Selection(prefix).includes(name, false);
  });
}

bool RestoredPlaces::backup_holds(const std::string& step) const {
  if (!contents_.steps.contains(step)) return false;
  const std::optional<ArrayId> mark = blocks::mark_in(contents_.steps.at(step).wrote);
  return !mark ||
         (saved_.contains(*mark) && !had_receipt(*mark, Receipts::kUndone) && !was_in_doubt(step));
}

bool RestoredPlaces::was_in_doubt(const std::string& step) const {
  if (!contents_.steps.contains(step)) return false;
  const std::optional<ArrayId> mark = blocks::mark_in(contents_.steps.at(step).wrote);
  return mark && had_receipt(*mark, Receipts::kPerhapsUndone) &&
         !had_receipt(*mark, Receipts::kUndone);
}

bool RestoredPlaces::had_receipt(ArrayId array, blocks::ReceiptKey key) const {
  return receipts_of(contents_.receipts, array).contains(key);
}

std::map<std::string, catalog::ArrayInfo> RestoredPlaces::marks_of_restored_steps(
    const std::set<std::string>& left_out) const {
  std::map<std::string, catalog::ArrayInfo> marks;
  for (const auto& [name, step] : contents_.steps) {
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (!mark || !saved_.contains(*mark) || step.wrote.size() == 1 || left_out.contains(name))
      continue;
    const auto is_chosen = [&](const auto& item) { return restored_.contains(item.first); };
    if (had_receipt(*mark, Receipts::kUndone) && std::ranges::none_of(step.wrote, is_chosen))
      continue;
    const bool is_resumed = has_any_of(resumed_, jobs_of_step(contents_.receipts, step.wrote));
    const auto is_restored = [&](const auto& item) {
      const auto& [array, then] = item;
      if (then == blocks::kStepMark || restored_.contains(array)) return true;
      return (!saved_.contains(array) || saved_.at(array)->name != then) &&
             (is_resumed || has_array_named(then) || is_under_prefix(then));
    };
    if (std::ranges::all_of(step.wrote, is_restored)) marks[name] = *saved_.at(*mark);
  }
  return marks;
}

LaterSteps::LaterSteps(const RestoredPlaces& places, const StepRecords& steps,
                       catalog::NamesOf::Reply names, const Arrays& present,
                       Receipts::Keys receipts)
    : places_(places), names_(std::move(names)), receipts_(std::move(receipts)) {
  for (const catalog::ArrayInfo& array : present)
    if (!places.has_array_named(array.name))
      with_traces_.merge(jobs_traced_in(receipts_, array.id, array.name));
  for (const auto& [name, step] : steps) {
    if (!blocks::mark_in(step.wrote) || !has_result_in_place(step.wrote)) continue;
    with_results_.merge(jobs_of_step(receipts_, step.wrote));
    if (!places.backup_holds(name)) with_later_results_.merge(jobs_of_step(receipts_, step.wrote));
  }
}

bool LaterSteps::has_result_in_place(const blocks::Written& wrote) const {
  Jobs renaming = jobs_of_step(receipts_, wrote);
  std::erase_if(renaming, [&](const auto& job) { return !places_.renaming_jobs().contains(job); });
  return std::ranges::any_of(wrote, [&](const auto& item) {
    const auto& [result, then] = item;
    if (then == blocks::kStepMark || !names_.contains(result)) return false;
    const std::string& now = names_.at(result).back();
    return now == then || has_any_of(renaming, jobs_traced_in(receipts_, result, now));
  });
}

bool LaterSteps::is_later_and_away(const std::string& name, const blocks::Written& wrote) const {
  const auto is_result = [](const auto& item) { return item.second != blocks::kStepMark; };
  return !places_.backup_holds(name) && std::ranges::any_of(wrote, is_result) &&
         !has_result_in_place(wrote);
}

bool LaterSteps::was_under_prefix(const blocks::Written& wrote) const {
  return std::ranges::all_of(wrote, [&](const auto& item) {
    return item.second == blocks::kStepMark || places_.is_under_prefix(item.second);
  });
}

bool LaterSteps::has_cleared(const std::string& name, const blocks::Written& wrote) const {
  return is_later_and_away(name, wrote) &&
         (was_under_prefix(wrote) || has_any_of(places_.jobs(), jobs_of_step(receipts_, wrote)));
}

LaterSteps::Fate LaterSteps::fate_of(const std::string& name, const blocks::Written& wrote,
                                     bool may_be_related) const {
  const auto is_taken = [&](const std::string& one) { return places_.has_array_named(one); };
  const auto is_displaced = [&](const auto& item) {
    return is_taken(item.second) ||
           (names_.contains(item.first) && std::ranges::any_of(names_.at(item.first), is_taken));
  };
  const Fate undone = places_.was_in_doubt(name) ? Fate::kUnknown : Fate::kUndone;
  if (!places_.backup_holds(name) && std::ranges::any_of(wrote, is_displaced)) return undone;
  if (!is_later_and_away(name, wrote)) return Fate::kKept;
  const Jobs jobs = jobs_of_step(receipts_, wrote);
  const bool may_be_held = has_any_of(with_traces_, jobs);
  if (!has_cleared(name, wrote))
    return may_be_held || has_any_of(with_results_, jobs) || !may_be_related ? Fate::kKept
                                                                             : Fate::kUnknown;
  const bool goes_on =
      !was_under_prefix(wrote) && (places_.has_prefixes() || has_any_of(with_later_results_, jobs));
  return may_be_held || goes_on ? Fate::kUnknown : undone;
}

}  // namespace tarn::cli
