// The part of Ledgers that follows commands, and changes to arrays outside steps.
#include <algorithm>

#include "store/catalog/ledgers.hpp"

namespace tarn::catalog {
namespace {

using Suspicion = Ledger::Suspicion;

// Takes out the step whose name ends in `step`, or all that go on from that, if they are stranded
// or wrote nothing.
bool erase_steps(Ledger& ledger, std::string_view step, bool is_prefix) {
  const auto is_named = [&](const auto& item) {
    const std::string_view own = without_language(item.first);
    return is_prefix ? own.starts_with(step) : own == without_language(step);
  };
  for (const auto& item : ledger.later.inputs)
    if (is_named(item)) ledger.later.forgotten += ledger.steps.erase(item.first);
  return std::erase_if(ledger.stranded, is_named) + std::erase_if(ledger.later.inputs, is_named) >
         0;
}

void accept_stranded(Ledger& ledger) {
  for (const auto& [step, names] : std::exchange(ledger.stranded, {})) {
    ledger.steps.emplace(step, 0);
    const Ledger::Listed unmatched{.follows = step.find('/') == step.npos};
    for (const std::string& name : names)
      ledger.arrays.try_emplace(name, unmatched).first->second.first_age = 0;
    ledger.has_written |= !names.empty();
  }
}

void note_undone(Ledger& restored, const Ledger& later) {
  std::multimap<std::uint64_t, std::string_view> undone;
  for (const auto& [step, age] : later.steps)
    if (!restored.steps.contains(step)) undone.emplace(age, step);
  // If the backup has steps that the job lacks, it is of another run, whose next step may be any.
  if (later.steps.size() - undone.size() < restored.steps.size()) return;
  for (const auto& [age, step] : undone) (restored.later.undone += '\n') += step;
  restored.later.undone +=
      later.later.undone.empty() && !undone.empty() ? "\n" : later.later.undone;
  restored.later.outrun =
      later.later.runner != Program::kUnknown ? later.later.runner : later.later.outrun;
}

Status no_such_job(const JobKey& key, bool is_prefix) {
  return fault(Code::kNotFound, "there is no job {} \"{}\" of {}. `tarn job list` shows the jobs{}",
               is_prefix ? "whose name starts with" : "named", key.second,
               key.first.empty() ? "yours" : key.first + "'s",
               key.first.empty() ? ", and --user names another user's" : "");
}

Program or_another(Program program) {
  return program == Program::kUnknown ? Program::kAnother : program;
}

}  // namespace

std::vector<JobKey> Ledgers::selected(const JobKey& key, bool is_prefix) const {
  std::vector<JobKey> keys;
  for (auto at = jobs_.lower_bound(key); at != jobs_.end() && at->first.first == key.first; ++at) {
    if (is_prefix ? !at->first.second.starts_with(key.second) : at->first != key) break;
    keys.push_back(at->first);
  }
  return keys;
}

Status Ledgers::forget(const JobKey& key, bool is_prefix, const Present& present) {
  const std::vector<JobKey> keys = selected(key, is_prefix);
  bool is_found = !keys.empty();
  const StepName name(key.second);
  if (const JobKey job{key.first, name.job}; !is_found && jobs_.contains(job)) {
    Ledger ledger = take(job);
    is_found = erase_steps(ledger, name.step, is_prefix);
    put(job, std::move(ledger));
  }
  if (!is_found) return no_such_job(key, is_prefix);
  for (const JobKey& one : keys) {
    const Ledger ledger = take(one);
    for (const auto& [array, listed] : ledger.arrays)
      if (is_strict() && ledger.has_written && present.exists(resolved(listed)))
        later_.stepped.insert(resolved(listed));
  }
  if (is_strict() && !keys.empty())
    later_.rulings[key.first].add(
        is_prefix ? Rulings::Scope::kJobsWithPrefix : Rulings::Scope::kJob, key.second, 0);
  users_[key.first].has_forgotten = true;
  return {};
}

// A program has made a change only if it both took the name from the job's array, unless the job
// had finished with it, and gave it to the array that has it now. One that clears the name unseen
// would have taken it, had an earlier run not been first.
void Ledgers::accept_arrays(const std::string& user, Ledger& ledger, std::optional<Program> only,
                            const Cleared& cleared, const Present& present) const {
  const auto covers_leaving = [&](const std::string& name, const Listed& listed) {
    // Format 7 didn't record who removed an array.
    const bool may_be_tidied = listed.later.is_tidied || listed.later.left_by == Program::kUnknown;
    if (cleared.contains(name) && (cleared.at(name) || may_be_tidied)) return true;
    return !only || listed.later.left_by == *only || listed.array == Ledger::kVacant ||
           listed.is_given_up(present.exists(resolved(listed)));
  };
  const auto covers_coming = [&](const Holder& holder) {
    return !only || holder.named_by == *only;
  };
  // These were set aside, and the job no longer needs them. What it renamed itself is a result.
  std::set<ArrayId> displaced;
  for (auto& [name, listed] : ledger.arrays) {
    const Holder holder = present.named(user, name);
    if (!is_replaced(listed, holder, present) || !covers_leaving(name, listed) ||
        !covers_coming(holder))
      continue;
    if (listed.later.left_by != Program::kTheJob) displaced.insert(listed.array);
    listed.array = listed.follows ? origin_of(holder.array) : holder.array;
    listed.later = {.first = listed.later.first,
                    .is_state = listed.later.is_state,
                    .is_tidied = cleared.contains(name)};
  }
  std::erase_if(ledger.arrays, [&](const auto& item) {
    return item.second.is_alias && displaced.contains(item.second.array);
  });
  ledger.is_accepted_bare = true;
  for (auto& [name, listed] : ledger.arrays) {
    const ArrayId array = resolved(listed);
    if (present.exists(array)) {
      listed.is_needed |= ledger.has_written && present.named(user, name).array == array;
      listed.later.is_vouched |= is_strict() && !only && unaccounted_.contains(array);
    } else if (covers_leaving(name, listed)) {
      listed.is_needed = false;
      if (is_strict() && array != Ledger::kVacant) listed.later.left_by = Program::kTheJob;
    }
    ledger.is_accepted_bare &= !present.exists(array) && !listed.is_needed;
  }
  for (auto& [step, inputs] : ledger.later.inputs) {
    const std::vector<std::string> names = replaced_inputs(user, ledger, inputs, present);
    const auto is_covered = [&](const auto& name) {
      return covers_coming(present.named(user, name));
    };
    for (const std::string& name : names)
      if (inputs.contains(name) && is_covered(name))
        inputs[name] = origin_of(present.named(user, name).array);
    if (!only || (!names.empty() && std::ranges::all_of(names, is_covered)))
      inputs.erase(Ledger::kAnyOldArray);
  }
}

Result<std::set<ArrayId>> Ledgers::accept(const JobKey& key, bool is_prefix,
                                          std::optional<Program> only, const Cleared& cleared,
                                          const Present& present) {
  const std::vector<JobKey> keys = selected(key, is_prefix);
  if (keys.empty()) return no_such_job(key, is_prefix);
  std::set<ArrayId> arrays;
  for (const JobKey& one : keys) {
    Ledger ledger = take(one);
    if (!only) {
      accept_stranded(ledger);
      ledger.suspicion = Suspicion::kNone;
      ledger.later.parted.clear();
      ledger.later.undone.clear();
      ledger.later.opens_first = false;
    }
    accept_arrays(key.first, ledger, only, cleared, present);
    for (const auto& [name, listed] : ledger.arrays)
      if (ledger.has_written && present.exists(resolved(listed))) arrays.insert(resolved(listed));
    put(one, std::move(ledger));
  }
  return arrays;
}

void Ledgers::release(const std::string& user, const std::string& name, ArrayId array) {
  for (const JobKey& key : listers_of(array)) {
    auto& arrays = jobs_.at(key).arrays;
    if (key.first != user || !arrays.contains(name) || resolved(arrays.at(name)) != array) continue;
    arrays.at(name).is_needed = false;
    if (is_strict()) arrays.at(name).later.left_by = Program::kTheJob;
  }
}

void Ledgers::doubt(Suspicion cause, const IsHit& is_hit) {
  for (auto& [key, ledger] : jobs_) {
    const auto hit = [&, &key = key](const auto& item) {
      return is_hit(key, item.first, item.second);
    };
    if ((ledger.has_written || ledger.is_blind) && std::ranges::any_of(ledger.arrays, hit))
      ledger.suspicion = cause;
  }
}

void Ledgers::note_loss(const std::set<ArrayId>& arrays) {
  if (!is_ready_) return;
  unaccounted_.insert(arrays.begin(), arrays.end());
  doubt(Suspicion::kLoss, [&](const JobKey&, const std::string&, const Listed& listed) {
    return arrays.contains(resolved(listed));
  });
}

// The job keeps the names that only its later steps wrote, and can't write what holds those.
void Ledgers::take_back(const JobKey& key, Ledger ledger, const Named& arrays,
                        const Present& present) {
  Ledger later = take(key);
  ledger.later.parted.merge(later.later.parted);
  if (is_strict()) note_undone(ledger, later);
  if (later.has_written) {
    if (!std::exchange(ledger.has_written, true) && !ledger.is_blind) ledger.arrays.clear();
    ledger.is_accepted_bare |= ledger.arrays.empty() && !ledger.steps.empty();
    for (const auto& [name, listed] : later.arrays) {
      const bool is_restored = arrays.contains(name);
      const ArrayId array = is_restored ? arrays.at(name) : Ledger::kVacant;
      Listed kept{array, listed.follows};
      if (is_strict() && is_restored) kept.later.first = array;
      if (!listed.is_alias || (is_strict() && is_restored)) ledger.arrays.try_emplace(name, kept);
      if (is_strict()) ledger.later.parted.insert(resolved(listed));
    }
  }
  std::erase_if(ledger.later.parted, std::not_fn(present.exists));
  put(key, std::move(ledger));
  if (is_strict()) later_.rulings[key.first].add(Rulings::Scope::kJob, key.second, 0);
}

void Ledgers::restore(RestoredJobs restored, const Named& arrays,
                      const std::set<std::string>& owners, const Present& present) {
  unaccounted_.merge(restored.brought.unaccounted);
  later_.stepped.merge(restored.brought.later.stepped);
  // A restored array is private at first, so even one that the user can't read may be the job's.
  doubt(Suspicion::kRestore, [&](const JobKey& key, const std::string& name, const Listed& listed) {
    return is_strict() && arrays.contains(name) &&
           !(present.named(key.first, name).is_anothers &&
             listed.is_given_up(present.exists(resolved(listed))));
  });
  for (auto& [key, ledger] : jobs_) {
    if (!restored.is_aside && (restored.brought.jobs.contains(key) ||
                               (ledger.may_rest_on_any() && owners.contains(key.first))))
      ledger.suspicion = Suspicion::kRestore;
  }
  for (auto& [key, ledger] : restored.brought.jobs) {
    // It may have been forgotten so as to run on other arrays, where it must not be skipped.
    if (users_[key.first].has_forgotten) ledger.suspicion = Suspicion::kRestore;
    if (!jobs_.contains(key)) put(key, std::move(ledger));
  }
  for (auto& [key, ledger] : restored.taken_back.jobs)
    take_back(key, std::move(ledger), arrays, present);
  for (const std::string& user : restored.taken_back.later.forgetters)
    users_[user].has_forgotten = true;
  note_old_arrays(arrays);
}

void Ledgers::note_creation(ArrayId array, const std::string& name) {
  if (!listers_.contains(Ledger::kVacant)) return;
  for (const JobKey& key : listers_.at(Ledger::kVacant)) {
    const auto job = jobs_.find(key);
    if (job == jobs_.end()) continue;
    const auto listed = job->second.arrays.find(name);
    if (listed == job->second.arrays.end() || listed->second.array != Ledger::kVacant) continue;
    if (is_strict()) {
      listed->second.later.first = array;
      continue;
    }
    job->second.arrays.erase(listed);
    missing_.erase(key);
    users_[key.first].bytes -= item_bytes(name);
  }
}

// A job's newer result may take the name of an older one. The reverse would take steps back.
void Ledgers::note_rename(ArrayId array, const std::string& from, const std::string& to,
                          Program by) {
  for (const JobKey& key : listers_of(array)) {
    Ledger& ledger = jobs_.at(key);
    const auto own = ledger.arrays.find(from);
    if (own == ledger.arrays.end() || resolved(own->second) != array) continue;
    if (is_strict())
      own->second.later.left_by =
          or_another(by) == ledger.later.runner ? Program::kTheJob : or_another(by);
    if (!ledger.has_written) continue;
    const auto older = ledger.arrays.find(to);
    const bool is_new = older == ledger.arrays.end();
    if (is_new ? !check_room(key.first).ok()
               : older->second.age >= own->second.age && resolved(older->second) != array)
      continue;
    Listed renamed = own->second;
    renamed.later = {.is_vouched = renamed.later.is_vouched, .is_state = renamed.later.is_state};
    renamed.is_alias = is_new || older->second.is_alias;
    if (!is_new) renamed.age = std::max(renamed.age, older->second.age);
    own->second.is_needed = false;
    list(key, to, renamed);
  }
}

void Ledgers::note_removal(ArrayId array, const std::string& name, Program by) {
  unaccounted_.erase(array);
  later_.stepped.erase(array);
  for (const JobKey& key : listers_of(array)) {
    missing_.erase(key);
    const auto own = jobs_.at(key).arrays.find(name);
    if (!is_strict() || own == jobs_.at(key).arrays.end() || resolved(own->second) != array)
      continue;
    Listed::Later& later = own->second.later;
    if (own->second.is_needed || later.left_by != Program::kTheJob) later.left_by = or_another(by);
    later.is_tidied |= or_another(by) == jobs_.at(key).later.runner;
  }
  if (!latest_.contains(array)) listers_.erase(array);
  if (const auto origin = origins_.extract(array)) {
    latest_.erase(origin.mapped());
    listers_.erase(origin.mapped());
  }
}

void Ledgers::note_heir(ArrayId array, ArrayId heir) {
  if (unaccounted_.contains(array)) unaccounted_.insert(heir);
  if (is_strict() && holds_steps(array)) later_.stepped.insert(heir);
}

void Ledgers::account_for(ArrayId array) {
  if (unaccounted_.erase(array) > 0 && is_strict()) later_.stepped.insert(array);
}

}  // namespace tarn::catalog
