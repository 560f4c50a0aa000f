// The part of Ledgers that decides whether a step is saved, skipped or refused.
#include "store/catalog/ledgers.hpp"

#include <algorithm>

#include "base/fair_share.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {
namespace {

using Suspicion = Ledger::Suspicion;

constexpr std::uint64_t kJobBytes = 320;
constexpr std::uint64_t kLedgerItemBytes = 80;
constexpr std::size_t kMostTokensOfFormat7 = 1 << 14;
constexpr std::size_t kMostNamesGiven = 4096;
constexpr std::size_t kArraysAlwaysChecked = 16;

// What the owner needs in order to tell whether some arrays hold just those.
std::string saved_steps(const std::string& job, const Ledger& ledger) {
  const auto last =
      std::ranges::max_element(ledger.steps, {}, [](auto& one) { return one.second; });
  if (last == ledger.steps.end() || last->second == 0) return "its saved steps";
  return fmt::format("its saved steps ({} in all, up to \"{}{}\")",
                     ledger.steps.size() + ledger.stranded.size(), job,
                     without_language(last->first));
}

Status undecidable(const std::string& job, const Ledger& ledger, std::string_view cause) {
  return fault(
      Code::kInvalid,
      "{0}. So its steps can neither be skipped nor run, and nothing was written. If the arrays "
      "now under its names hold just {2}, run `tarn job accept {1}`, as a program's accept_job() "
      "covers only that program's own changes. To start it afresh, remove or reset its arrays, and "
      "run `tarn job forget {1}`. To go back to a backup, remove or rename them, and have it "
      "restored with --job",
      cause, for_shell(job), saved_steps(job, ledger));
}

Status check_suspicion(const std::string& job, const Ledger& ledger) {
  if (ledger.suspicion == Suspicion::kNone) return {};
  return undecidable(
      job, ledger,
      fmt::format(ledger.suspicion == Suspicion::kLoss
                      ? fmt::runtime("a loss was accepted, which may have taken part of what the "
                                     "job \"{}\" saved before")
                      : fmt::runtime("arrays have been restored that may lack some of what the "
                                     "job \"{}\" saved before"),
                  job));
}

Status stranded(const StepName& name, const Ledger& ledger) {
  Status status = undecidable(
      name.job, ledger,
      "it was saved before by an earlier release, and those arrays are no longer all in place");
  if (!name.is_alone)
    status.message += fmt::format(". If they lack this step alone, run `tarn job forget {}`",
                                  for_shell(name.given()));
  return status;
}

std::size_t place_among_undone(const Ledger& ledger, const StepName& name) {
  const std::string& undone = ledger.later.undone;
  return std::min(undone.find('\n' + name.step + '\n'),
                  undone.find('\n' + name.step_in_other_language() + '\n'));
}

Status with_hint_to_release(Status status) {
  status.message += ". A job may remove what it has finished with by remove_intermediate()";
  return status;
}

}  // namespace

std::uint64_t Ledgers::item_bytes(const std::string& name) {
  return kLedgerItemBytes + name.size();
}

std::uint64_t Ledgers::input_bytes(const std::string& step, const Named& inputs) {
  std::uint64_t bytes = item_bytes(step);
  for (const auto& [name, array] : inputs) bytes += item_bytes(name);
  return bytes;
}

std::uint64_t Ledgers::ledger_bytes(const JobKey& key, const Ledger& ledger) {
  std::uint64_t bytes = kJobBytes + key.second.size();
  for (const auto& [step, age] : ledger.steps) bytes += item_bytes(step);
  for (const auto& [step, names] : ledger.stranded) bytes += item_bytes(step);
  for (const auto& [name, listed] : ledger.arrays) bytes += item_bytes(name);
  for (const auto& [step, inputs] : ledger.later.inputs) bytes += input_bytes(step, inputs);
  return bytes;
}

void Ledgers::take_in(JobRecords old, bool is_last) {
  if (is_ready_) return;
  JobRecords all{std::move(jobs_), std::move(unaccounted_)};
  all.add(std::move(old));
  jobs_ = std::move(all.jobs);
  unaccounted_ = std::move(all.unaccounted);
  if (!is_last) return;
  is_ready_ = true;
  for (auto& [key, ledger] : std::exchange(jobs_, {})) put(key, std::move(ledger));
}

void Ledgers::become_strict(const Named& arrays) {
  if (std::exchange(later_.is_strict, true)) return;
  for (auto& [name, user] : users_) user.tokens.clear();
  for (auto& [key, ledger] : jobs_) {
    ledger.mark_old_idle_steps();
    for (const auto& [step, inputs] : ledger.later.inputs)
      if (is_ready_) users_[key.first].bytes += input_bytes(step, inputs);
  }
  note_old_arrays(arrays);
}

void Ledgers::note_old_arrays(const Named& arrays) {
  if (std::ranges::any_of(jobs_, [](const auto& job) { return job.second.has_old_idle_steps(); }))
    for (const auto& [name, array] : arrays) later_.old_arrays.emplace(name, origin_of(array));
}

ArrayId Ledgers::resolved(const Listed& listed) const {
  const auto latest = listed.follows ? latest_.find(listed.array) : latest_.end();
  return latest == latest_.end() ? listed.array : latest->second;
}

ArrayId Ledgers::origin_of(ArrayId array) const {
  return origins_.contains(array) ? origins_.at(array) : array;
}

std::set<JobKey> Ledgers::listers_of(ArrayId array) const {
  std::set<JobKey> keys;
  for (const ArrayId known_as : {array, origin_of(array)})
    if (const auto found = listers_.find(known_as); found != listers_.end())
      std::ranges::copy_if(found->second, std::inserter(keys, keys.end()),
                           [&](const JobKey& key) { return jobs_.contains(key); });
  return keys;
}

// The array stands for whichever had the name before.
void Ledgers::list(const JobKey& key, const std::string& name, Listed listed) {
  const auto [entry, is_new] = jobs_.at(key).arrays.try_emplace(name);
  if (is_new) users_[key.first].bytes += item_bytes(name);
  if (!is_new) listed.later.first = entry->second.later.first;
  if (entry->second.is_needed) {
    listed.first_age = std::min(listed.first_age, entry->second.first_age);
    listed.is_needed = true;
  }
  entry->second = listed;
  listers_[listed.array].insert(key);
}

Ledger Ledgers::take(const JobKey& key) {
  checked_.erase(key);
  missing_.erase(key);
  auto found = jobs_.extract(key);
  if (!found) return {};
  users_[key.first].bytes -= ledger_bytes(key, found.mapped());
  for (const auto& [name, listed] : found.mapped().arrays)
    if (const auto jobs = listers_.find(listed.array);
        jobs != listers_.end() && jobs->second.erase(key) > 0 && jobs->second.empty())
      listers_.erase(jobs);
  return std::move(found.mapped());
}

void Ledgers::put(const JobKey& key, Ledger ledger) {
  users_[key.first].bytes += ledger_bytes(key, ledger);
  for (const auto& [name, listed] : ledger.arrays) listers_[listed.array].insert(key);
  jobs_[key] = std::move(ledger);
}

void Ledgers::note_name_given(const std::string& name) {
  ++names_given_;
  last_names_given_.push_back(name);
  if (last_names_given_.size() > kMostNamesGiven) last_names_given_.pop_front();
}

// Another user's array concerns the job only as the successor of one that it still uses.
bool Ledgers::is_replaced(const Listed& listed, const Holder& holder,
                          const Present& present) const {
  if (holder.array == ArrayId{} || holder.array == resolved(listed)) return false;
  if (!is_strict()) return true;
  if (listed.array == Ledger::kVacant && holder.array == listed.later.first) return false;
  return !holder.is_anothers ||
         (holder.is_readable && !listed.is_given_up(present.exists(resolved(listed))));
}

// Once the job has written an input, or given its name to a result, that name is checked as others.
bool Ledgers::is_replaced(const Ledger& ledger, const std::string& name, const Listed& input,
                          const Holder& holder) const {
  const auto listed = ledger.arrays.find(name);
  if (ledger.has_written && listed != ledger.arrays.end() &&
      (listed->second.is_alias || listed->second.later.first == input.array))
    return false;
  return holder.array != ArrayId{} && holder.is_readable && holder.array != resolved(input);
}

std::vector<std::string> Ledgers::replaced_inputs(const std::string& user, const Ledger& ledger,
                                                  const Named& inputs,
                                                  const Present& present) const {
  const bool is_old = inputs.contains(Ledger::kAnyOldArray);
  std::vector<std::string> names;
  for (const auto& [name, array] : is_old ? later_.old_arrays : inputs)
    if (!(is_old && ledger.arrays.contains(name)) &&
        is_replaced(ledger, name, {array, true}, present.named(user, name)))
      names.push_back(name);
  return names;
}

Status Ledgers::check_names(const JobKey& key, const Ledger& ledger, const Present& present) const {
  const auto differs = [&](const auto& item) {
    return is_replaced(item.second, present.named(key.first, item.first), present);
  };
  const auto earlier = checked_.find(key);
  const std::uint64_t given =
      earlier == checked_.end() ? UINT64_MAX : names_given_ - earlier->second.names_given;
  const auto may_differ = [&](const std::string& name) {
    const auto listed = ledger.arrays.find(name);
    return listed != ledger.arrays.end() && differs(*listed);
  };
  if (given <= last_names_given_.size() &&
      std::none_of(last_names_given_.end() - static_cast<std::ptrdiff_t>(given),
                   last_names_given_.end(), may_differ))
    return {};
  const auto other = std::ranges::find_if(ledger.arrays, differs);
  if (other == ledger.arrays.end()) return {};
  const Status status = undecidable(
      key.second, ledger,
      fmt::format(R"(the job "{0}" has saved before with "{1}", and another array is now "{1}")",
                  key.second, other->first));
  return other->second.is_needed ? with_hint_to_release(status) : status;
}

Status Ledgers::check_arrays(const JobKey& key, const Ledger& ledger,
                             const Present& present) const {
  if (Status status = check_names(key, ledger, present); !status.ok()) return status;
  Checked now{names_given_, checked_.contains(key) ? checked_.at(key).alive : ArrayId{}};
  for (auto next = ledger.arrays.rbegin();
       next != ledger.arrays.rend() && !present.exists(now.alive); ++next)
    now.alive = resolved(next->second);
  if (!present.exists(now.alive) && !ledger.arrays.empty() && !ledger.steps.empty() &&
      !ledger.is_accepted_bare)
    return undecidable(key.second, ledger,
                       fmt::format("the job \"{}\" has saved before, and all its arrays, such as "
                                   "\"{}\", are gone",
                                   key.second, ledger.arrays.begin()->first));
  if (ledger.arrays.size() > kArraysAlwaysChecked) checked_[key] = now;
  return {};
}

// Nothing tells a removed result from a used-up intermediate, and the step may be meant for an
// array of another name by now.
Status Ledgers::check_skip(const JobKey& key, const Ledger& ledger, const StepName& name,
                           const Present& present) const {
  if (const auto inputs = ledger.later.inputs.find(name.step);
      inputs != ledger.later.inputs.end()) {
    if (const auto names = replaced_inputs(key.first, ledger, inputs->second, present);
        !names.empty()) {
      const bool is_old = inputs->second.contains(Ledger::kAnyOldArray);
      return fault(
          Code::kInvalid,
          "it was saved before, when it {3}read \"{0}\" and {4} nothing, and another array "
          "is now \"{0}\". So it can neither be skipped nor run, and nothing was written. "
          "To have this one step run again{5}, run `tarn job forget {1}`. To have it "
          "skipped, run `tarn job accept {2}`, or call accept_job() in the program that "
          "replaces the array",
          names.front(), for_shell(name.given()), for_shell(name.job), is_old ? "may have " : "",
          is_old ? "written" : "wrote",
          is_old ? ", and only if you know that it saved no values" : "");
    }
  }
  const auto is_missing = [&](const Listed& listed) {
    return listed.is_needed && !present.exists(resolved(listed));
  };
  const auto [missing, is_new] = missing_.try_emplace(key);
  if (is_new)
    for (const auto& [array, listed] : ledger.arrays)
      if (is_missing(listed)) missing->second.emplace(listed.age, array);
  const std::uint64_t age = ledger.steps.at(name.step);
  Status status{Code::kExists, "a step of this name was saved before. Nothing was written now"};
  for (auto next = missing->second.lower_bound(age); next != missing->second.end(); ++next) {
    const Listed& listed = ledger.arrays.at(next->second);
    if (listed.first_age > age || !is_missing(listed)) continue;
    status = with_hint_to_release(
        undecidable(key.second, ledger,
                    fmt::format("the job \"{}\" has saved this step before, and \"{}\" is gone, "
                                "which may have been its result",
                                key.second, next->second)));
    break;
  }
  if (ledger.arrays.size() <= kArraysAlwaysChecked) missing_.erase(missing);
  return status;
}

Status Ledgers::check_open(const std::string& user, const std::string& step,
                           const std::set<ArrayId>& open) const {
  const JobKey key{user, StepName(step).job};
  const Ledger& ledger = jobs_.at(key);
  if (open.empty() || !ledger.later.opens_first || ledger.is_accepted_bare ||
      ledger.later.inputs.contains(StepName(step).step) ||
      std::ranges::any_of(open, [&](ArrayId array) { return listers_of(array).contains(key); }))
    return {};
  return fault(Code::kInvalid,
               "the job \"{}\" has saved it before, in arrays such as \"{}\" that its program had "
               "opened, and this program has opened only others. So it can neither be skipped nor "
               "run, and nothing was written. For other arrays, give the job another name. To "
               "have it skipped all the same, run `tarn job accept {}`",
               key.second, ledger.arrays.empty() ? "" : ledger.arrays.begin()->first,
               for_shell(key.second));
}

// A scratch array may be reset, but not one that the steps carry on from, nor all that they wrote.
Status Ledgers::check_reset(const std::string& user, const std::string& step, const Named& reset,
                            const Present& present) const {
  const StepName name(step);
  const Ledger& ledger = jobs_.at({user, name.job});
  if (!ledger.has_written || ledger.later.inputs.contains(name.step)) return {};
  const std::uint64_t age = ledger.steps.at(name.step);
  const auto is_kept = [&](const auto& item) {
    return item.second.is_needed && present.exists(resolved(item.second)) &&
           !reset.contains(item.first);
  };
  for (const auto& [array_name, array] : reset) {
    const auto found = ledger.arrays.find(array_name);
    if (found == ledger.arrays.end()) continue;
    const Listed& listed = found->second;
    if (resolved(listed) != array || age < listed.first_age || age > listed.age ||
        (!listed.later.is_state && std::ranges::any_of(ledger.arrays, is_kept)))
      continue;
    return fault(
        Code::kInvalid,
        "it was saved before, and this program has since overwritten all of \"{0}\", which "
        "held its result. So it can neither be skipped nor run. If \"{0}\" is only scratch space, "
        "have the program call accept_job() after that. Otherwise set first values within a named "
        "step, "
        "reset the job's other arrays, and run `tarn job forget {1}`",
        array_name, for_shell(name.job));
  }
  return {};
}

bool Ledgers::is_vouched(const JobKey& key, const std::string& name, ArrayId array) const {
  const auto job = jobs_.find(key);
  if (job == jobs_.end()) return false;
  const auto listed = job->second.arrays.find(name);
  return listed != job->second.arrays.end() && listed->second.later.is_vouched &&
         resolved(listed->second) == array;
}

bool Ledgers::holds_steps(ArrayId array) const {
  return unaccounted_.contains(array) || later_.stepped.contains(array) ||
         std::ranges::any_of(listers_of(array),
                             [this](const JobKey& key) { return jobs_.at(key).has_written; });
}

// No step may write an array that may hold it already.
Status Ledgers::check_writes(const JobKey& key, const StepName& name, const Uses& uses,
                             const Present& present) const {
  for (const auto& [opened, array] : uses.opened) {
    const Holder holder = present.named(key.first, opened);
    if (holder.array == ArrayId{} || !holder.is_readable) continue;
    return fault(Code::kInvalid,
                 "the array that this program opened as \"{0}\" has been renamed, and another is "
                 "now \"{0}\". Nothing was written. Run the job again from its first step",
                 opened);
  }
  for (const auto& [array_name, array] : uses.before) {
    if (!unaccounted_.contains(array) || is_vouched(key, array_name, array)) continue;
    return fault(
        Code::kInvalid,
        "\"{}\" may hold steps that no job here lists, as a loss was accepted for it, or "
        "named steps wrote what it was imported or copied from. Nothing was written. "
        "Leave the steps that it holds out of your job, and then run `tarn accept "
        "--resume-steps {}`. If your program makes it anew in each run, name the array that it is "
        "made from, or delete the attribute _TarnNamedSteps of the file that it reads",
        array_name, for_shell(array_name));
  }
  const auto job = jobs_.find(key);
  if (!is_strict() || job == jobs_.end()) return {};
  const Ledger& ledger = job->second;
  if (!ledger.later.undone.empty() && uses.program != Program::kUnknown) {
    const std::size_t place = place_among_undone(ledger, name);
    if (ledger.later.outrun == uses.program ? place != 0 : place == std::string::npos)
      return fault(Code::kInvalid,
                   "a restore has taken back steps of the job \"{}\", and this program has gone "
                   "past them. Nothing was written. Start it again. To go on without those steps, "
                   "run `tarn job accept {}`",
                   key.second, for_shell(key.second));
  }
  const auto twin = ledger.steps.find(name.step_in_other_language());
  for (const auto& [array_name, array] : uses.before) {
    if (ledger.later.parted.contains(array))
      return undecidable(key.second, ledger,
                         fmt::format(R"("{}" holds steps of the job "{}" that were saved before a )"
                                     "restore took them back",
                                     array_name, key.second));
    const auto listed = ledger.arrays.find(array_name);
    if (twin != ledger.steps.end() && ledger.has_written && listed != ledger.arrays.end() &&
        listed->second.first_age <= twin->second && twin->second <= listed->second.age)
      return fault(Code::kInvalid,
                   "a step of this name in the other language was saved before, and \"{}\" may "
                   "hold it. Nothing was written. If this is the same step, leave it out. "
                   "Otherwise give it another name",
                   array_name);
  }
  return {};
}

Status Ledgers::check_room(const std::string& user) const {
  std::uint64_t all = 0;
  for (const auto& [name, one] : users_) all += one.bytes;
  if (is_fair_share(users_.contains(user) ? users_.at(user).bytes : 0, all, kMaxBytes)) return {};
  return fault(Code::kLimit,
               "the ledgers of all users' jobs may take {} MiB, and there is no more room for "
               "yours. Nothing was written. Use `tarn job forget` on jobs that have ended",
               kMaxBytes >> 20);
}

Status Ledgers::check(const std::string& user, const NamedStep& step, const Uses& uses,
                      const Present& present) const {
  const StepName name(step.name);
  const JobKey key{user, name.job};
  if (const auto found = jobs_.find(key); found != jobs_.end()) {
    const Ledger& ledger = found->second;
    const bool is_saved = ledger.steps.contains(name.step);
    if (Status status = check_suspicion(name.job, ledger); !status.ok()) return status;
    if (ledger.stranded.contains(name.step)) return stranded(name, ledger);
    if (is_saved || ledger.has_written)
      if (Status status = check_arrays(key, ledger, present); !status.ok()) return status;
    if (is_saved) return check_skip(key, ledger, name, present);
  }
  if (const auto rulings = later_.rulings.find(user); rulings != later_.rulings.end())
    if (Status status = rulings->second.check(name, step.begun); !status.ok()) return status;
  if (Status status = check_writes(key, name, uses, present); !status.ok()) return status;
  if (!later_.rulings.contains(user) && step.begun != token_of(user, step.name))
    return {Code::kRuledOut, "it was ruled out after it began. Nothing was written; run it again"};
  return check_room(user);
}

void Ledgers::save(const std::string& user, const NamedStep& step, const Uses& uses) {
  const StepName name(step.name);
  const JobKey key{user, name.job};
  const auto own = [&](ArrayId array) { return name.is_alone ? origin_of(array) : array; };
  if (!jobs_.contains(key)) put(key, {});
  if (!jobs_.at(key).has_written && !step.is_idle) {
    Ledger ledger = take(key);
    ledger.arrays.clear();
    ledger.has_written = true;
    ledger.later.opens_first = step.later.opens_first;
    put(key, std::move(ledger));
  }
  Ledger& ledger = jobs_.at(key);
  const std::uint64_t age = ledger.steps.size() + ledger.later.forgotten + 1;
  ledger.steps.emplace(name.step, age);
  users_[user].bytes += item_bytes(name.step);
  ledger.later.runner = uses.program;
  if (place_among_undone(ledger, name) != std::string::npos) ledger.later.undone.clear();
  Named inputs;
  for (const auto& [input, array] : uses.read)
    if (!ledger.has_written || !ledger.arrays.contains(input) ||
        resolved(ledger.arrays.at(input)) != array)
      inputs[input] = origin_of(array);
  if (step.is_idle && is_strict()) {
    users_[user].bytes += input_bytes(name.step, inputs);
    ledger.later.inputs[name.step] = std::move(inputs);
  }
  if (step.is_idle && ledger.has_written) return;
  ledger.is_accepted_bare &= step.is_idle;
  ledger.later.opens_first &= step.later.opens_first;
  for (const auto& [array_name, array] : uses.after) {
    Listed listed{.array = own(array),
                  .follows = name.is_alone,
                  .age = age,
                  .first_age = age,
                  .is_needed = !step.is_idle && !is_hidden(array_name)};
    if (is_strict() && !step.is_idle) {
      if (uses.before.contains(array_name))
        listed.later.first =
            origin_of(origins_.contains(array) ? array : uses.before.at(array_name));
      listed.later.is_vouched = unaccounted_.contains(array);
      const auto earlier = ledger.arrays.find(array_name);
      if (earlier != ledger.arrays.end() && earlier->second.is_needed) {
        const ArrayId old = earlier->second.array;
        listed.later.is_state =
            earlier->second.later.is_state ||
            ((old == array || step.continued.contains(old)) && !step.later.renewed.contains(old));
      }
    }
    list(key, array_name, listed);
    if (const auto checked = checked_.find(key); checked != checked_.end())
      checked->second.alive = array;
  }
  for (const auto& [opened, array] : uses.opened)
    if (!ledger.arrays.contains(opened)) list(key, opened, {Ledger::kVacant, name.is_alone});
}

void Ledgers::succeed(ArrayId old, ArrayId successor) {
  const ArrayId origin = origin_of(old);
  origins_.erase(old);
  origins_[successor] = origin;
  latest_[origin] = successor;
}

Status Ledgers::settle(const std::string& user, const std::string& name, std::uint64_t drawn,
                       const Present& present) {
  const std::array names{name, std::string(kPythonsPrefix) + name};
  if (const auto found = jobs_.find({user, StepName(name).job}); found != jobs_.end()) {
    const auto& [key, ledger] = *found;
    if (Status status = check_suspicion(key.second, ledger); !status.ok()) return status;
    if (is_strict() && ledger.has_written)
      if (Status status = check_names(key, ledger, present); !status.ok()) return status;
    for (const std::string& one : names) {
      const StepName step(one);
      if (is_strict() && ledger.stranded.contains(step.step)) return stranded(step, ledger);
      if (ledger.steps.contains(step.step) || ledger.stranded.contains(step.step))
        return {Code::kExists};
    }
  }
  if (is_strict()) {
    later_.rulings[user].add(Rulings::Scope::kStep, name, drawn);
    return {};
  }
  User& own = users_[user];
  for (const std::string& one : names) own.tokens[one] = drawn;
  if (own.tokens.size() <= kMostTokensOfFormat7) return {};
  own.tokens.clear();
  own.usual_token = drawn;
  return {};
}

std::uint64_t Ledgers::token_of(const std::string& user, const std::string& name) const {
  if (is_strict()) return later_.rulings.contains(user) ? later_.rulings.at(user).token() : 0;
  const auto own = users_.find(user);
  if (own == users_.end()) return 0;
  const auto token = own->second.tokens.find(name);
  return token == own->second.tokens.end() ? own->second.usual_token : token->second;
}

JobRecords Ledgers::records(const std::string& user) const {
  JobRecords all;
  if (user.empty()) {
    all.unaccounted = unaccounted_;
    all.later.stepped = later_.stepped;
    for (const auto& [name, one] : users_)
      if (one.has_forgotten) all.later.forgetters.insert(name);
  }
  for (const auto& [key, ledger] : jobs_) {
    if (!user.empty() && key.first != user) continue;
    Ledger& copy = all.jobs[key] = ledger;
    for (auto& [name, listed] : copy.arrays) {
      listed.array = resolved(listed);
      if (listed.array != Ledger::kVacant)
        listed.later.first = resolved({listed.later.first, true});
    }
    for (auto& [step, inputs] : copy.later.inputs)
      for (auto& [name, array] : inputs) array = resolved({array, true});
  }
  return all;
}

}  // namespace tarn::catalog
