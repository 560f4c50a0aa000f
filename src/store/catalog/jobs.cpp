#include "store/catalog/jobs.hpp"

#include "base/range_set.hpp"

namespace tarn::catalog {

StepName::StepName(std::string_view name) {
  if (name.starts_with(kPythonsPrefix)) {
    step = kPythonsPrefix;
    name.remove_prefix(kPythonsPrefix.size());
  }
  const std::size_t slash = name.rfind('/');
  is_alone = slash == 0 || slash == std::string_view::npos;
  job = is_alone ? name : name.substr(0, slash);
  step += name.substr(job.size());
}

std::string StepName::step_in_other_language() const {
  return step.starts_with(kPythonsPrefix) ? std::string(without_language(step))
                                          : std::string(kPythonsPrefix) + step;
}

// A span starts again when a name that the job had given up is used anew. If that may have
// happened, only the steps after all spans are taken to be idle.
void Ledger::mark_old_idle_steps() {
  if (is_blind || (!has_written && !arrays.empty())) return;
  RangeSet writers;
  const bool reuses_names = std::ranges::any_of(
      arrays, [](const auto& item) { return item.second.is_alias || !item.second.is_needed; });
  for (const auto& [name, listed] : arrays)
    writers.add(reuses_names ? 0 : std::min(listed.first_age, listed.age), listed.age + 1);
  for (const auto& [step, age] : steps)
    if (age > 0 && !writers.contains(age)) later.inputs[step][kAnyOldArray];
}

bool Ledger::has_old_idle_steps() const {
  return std::ranges::any_of(later.inputs,
                             [](const auto& one) { return one.second.contains(kAnyOldArray); });
}

void JobRecords::add(JobRecords part) {
  unaccounted.merge(part.unaccounted);
  later.stepped.merge(part.later.stepped);
  later.forgetters.merge(part.later.forgetters);
  jobs.merge(part.jobs);
  for (auto& [key, rest] : part.jobs) {
    Ledger& ledger = jobs.at(key);
    ledger.steps.merge(rest.steps);
    ledger.stranded.merge(rest.stranded);
    ledger.arrays.merge(rest.arrays);
    ledger.later.inputs.merge(rest.later.inputs);
    ledger.later.parted.merge(rest.later.parted);
  }
}

std::vector<JobRecords> JobRecords::in_parts(std::size_t bytes) const {
  std::vector<JobRecords> parts(1);
  std::size_t used = 0;
  const auto part_for = [&](const auto& item) -> JobRecords& {
    if (used > bytes) used = 0, parts.emplace_back();
    used += size_of(wire::encode(item));
    return parts.back();
  };
  for (const ArrayId array : unaccounted) part_for(array).unaccounted.insert(array);
  for (const ArrayId array : later.stepped) part_for(array).later.stepped.insert(array);
  for (const std::string& user : later.forgetters) part_for(user).later.forgetters.insert(user);
  for (const auto& [key, ledger] : jobs) {
    const Ledger head{
        .suspicion = ledger.suspicion,
        .has_written = ledger.has_written,
        .is_accepted_bare = ledger.is_accepted_bare,
        .is_blind = ledger.is_blind,
        .later = {.forgotten = ledger.later.forgotten, .opens_first = ledger.later.opens_first}};
    const auto ledger_for = [&, &key = key](const auto& item) -> Ledger& {
      return part_for(item).jobs.try_emplace(key, head).first->second;
    };
    ledger_for(key);
    for (const auto& step : ledger.steps) ledger_for(step).steps.insert(step);
    for (const auto& step : ledger.stranded) ledger_for(step).stranded.insert(step);
    for (const auto& array : ledger.arrays) ledger_for(array).arrays.insert(array);
    for (const auto& step : ledger.later.inputs) ledger_for(step).later.inputs.insert(step);
    for (const ArrayId array : ledger.later.parted) ledger_for(array).later.parted.insert(array);
  }
  return parts;
}

std::string for_shell(std::string_view word) {
  std::string quoted = word.starts_with('-') ? "-- '" : "'";
  for (const char letter : word) quoted += letter == '\'' ? "'\\''" : std::string(1, letter);
  return quoted + "'";
}

}  // namespace tarn::catalog
