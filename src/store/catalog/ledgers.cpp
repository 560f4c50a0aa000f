#include "store/catalog/ledgers.hpp"

#include <algorithm>

#include "base/fair_share.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {
namespace {

using Suspicion = Ledger::Suspicion;

constexpr std::uint64_t kJobBytes = 320;
constexpr std::uint64_t kLedgerItemBytes = 80;
constexpr std::size_t kMostTokens = 1 << 14;
constexpr std::size_t kMostNamesGiven = 4096;
constexpr std::size_t kArraysAlwaysChecked = 16;

std::uint64_t item_bytes(const std::string& name) { return kLedgerItemBytes + name.size(); }

std::uint64_t ledger_bytes(const JobKey& key, const Ledger& ledger) {
  std::uint64_t bytes = kJobBytes + key.second.size();
  for (const auto& [step, age] : ledger.steps) bytes += item_bytes(step);
  for (const auto& [step, names] : ledger.stranded) bytes += item_bytes(step);
  for (const auto& [name, listed] : ledger.arrays) bytes += item_bytes(name);
  return bytes;
}

Status undecidable(const std::string& job, std::string_view cause) {
  return fault(
      Code::kInvalid,
      "{0}. So its steps can neither be skipped nor run, and nothing was written. If the "
      "arrays now under its names hold just its saved steps, run `tarn job accept {1}`. To "
      "start it afresh, run `tarn job forget {1}`. To go back to a backup, have it "
      "restored with --job",
      cause, for_shell(job));
}

Status check_suspicion(const std::string& job, const Ledger& ledger) {
  if (ledger.suspicion == Suspicion::kNone) return {};
  return undecidable(
      job, fmt::format(ledger.suspicion == Suspicion::kLoss
                           ? fmt::runtime("a loss was accepted, which may have taken part of what "
                                          "the job \"{}\" saved before")
                           : fmt::runtime("arrays have been restored that may lack some of what "
                                          "the job \"{}\" saved before"),
                       job));
}

std::string_view without_language(std::string_view step) {
  return step.substr(step.starts_with(kPythonsPrefix) ? kPythonsPrefix.size() : 0);
}

Status stranded(const StepName& name) {
  Status status = undecidable(
      name.job,
      "it was saved before by an earlier release, and those arrays are no longer all in place");
  if (!name.is_alone)
    status.message += fmt::format(". If they lack this step alone, run `tarn job forget {}`",
                                  for_shell(name.job + std::string(without_language(name.step))));
  return status;
}

// Takes out the stranded step whose name ends in `step`, or all that go on from that.
bool erase_stranded(Ledger& ledger, std::string_view step, bool is_prefix) {
  return 0 < std::erase_if(ledger.stranded, [&](const auto& item) {
           const std::string_view own = without_language(item.first);
           return is_prefix ? own.starts_with(step) : own == step;
         });
}

Status no_such_job(const std::string& name, bool is_prefix) {
  return fault(Code::kNotFound, "you have no job {} \"{}\". `tarn job list` shows those you have",
               is_prefix ? "whose name starts with" : "named", name);
}

}  // namespace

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

ArrayId Ledgers::resolved(const Ledger::Listed& listed) const {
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
void Ledgers::list(const JobKey& key, const std::string& name, Ledger::Listed listed) {
  const auto [entry, is_new] = jobs_.at(key).arrays.try_emplace(name);
  if (is_new) users_[key.first].bytes += item_bytes(name);
  if (entry->second.is_needed) {
    listed.first_age = std::min(listed.first_age, entry->second.first_age);
    listed.is_needed = true;
  }
  entry->second = listed;
  listers_[listed.array].insert(key);
}

Status Ledgers::check_arrays(const JobKey& key, const Ledger& ledger,
                             const Present& present) const {
  const auto differs = [&](const auto& item) {
    const ArrayId holder = present.named(item.first);
    return holder != ArrayId{} && holder != resolved(item.second);
  };
  const auto earlier = checked_.find(key);
  Checked now{names_given_, earlier == checked_.end() ? ArrayId{} : earlier->second.alive};
  const std::uint64_t given =
      earlier == checked_.end() ? UINT64_MAX : names_given_ - earlier->second.names_given;
  const auto may_differ = [&](const std::string& name) {
    const auto listed = ledger.arrays.find(name);
    return listed != ledger.arrays.end() && differs(*listed);
  };
  if (given > last_names_given_.size() ||
      std::any_of(last_names_given_.end() - static_cast<std::ptrdiff_t>(given),
                  last_names_given_.end(), may_differ)) {
    if (const auto other = std::ranges::find_if(ledger.arrays, differs);
        other != ledger.arrays.end())
      return undecidable(key.second,
                         fmt::format("the job \"{0}\" has saved before with \"{1}\", and another "
                                     "array is now \"{1}\"",
                                     key.second, other->first));
  }
  for (auto next = ledger.arrays.rbegin();
       next != ledger.arrays.rend() && !present.exists(now.alive); ++next)
    now.alive = resolved(next->second);
  if (!present.exists(now.alive) && !ledger.arrays.empty() && !ledger.steps.empty() &&
      !ledger.is_accepted_bare)
    return undecidable(key.second, fmt::format("the job \"{}\" has saved before, and all its "
                                               "arrays, such as \"{}\", are gone",
                                               key.second, ledger.arrays.begin()->first));
  if (ledger.arrays.size() > kArraysAlwaysChecked) checked_[key] = now;
  return {};
}

// Nothing tells a removed result from a used-up intermediate, and the step may be meant for an
// array of another name by now.
Status Ledgers::check_skip(const JobKey& key, const Ledger& ledger, std::uint64_t age,
                           const Present& present) const {
  const auto is_missing = [&](const Ledger::Listed& listed) {
    return listed.is_needed && !present.exists(resolved(listed));
  };
  const auto [missing, is_new] = missing_.try_emplace(key);
  if (is_new)
    for (const auto& [name, listed] : ledger.arrays)
      if (is_missing(listed)) missing->second.emplace(listed.age, name);
  Status status{Code::kExists, "a step of this name was saved before. Nothing was written now"};
  for (auto next = missing->second.lower_bound(age); next != missing->second.end(); ++next) {
    const Ledger::Listed& listed = ledger.arrays.at(next->second);
    if (listed.first_age > age || !is_missing(listed)) continue;
    status = undecidable(key.second, fmt::format("the job \"{}\" has saved this step before, and "
                                                 "\"{}\" is gone, which may have been its result",
                                                 key.second, next->second));
    status.message += ". A job may remove what it has finished with by remove_intermediate()";
    break;
  }
  if (ledger.arrays.size() <= kArraysAlwaysChecked) missing_.erase(missing);
  return status;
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

Status Ledgers::check(const std::string& user, const NamedStep& step, const Named& before,
                      const Present& present) const {
  const StepName name(step.name);
  if (const auto found = jobs_.find({user, name.job}); found != jobs_.end()) {
    const auto& [key, ledger] = *found;
    const bool is_saved = ledger.steps.contains(name.step);
    if (Status status = check_suspicion(name.job, ledger); !status.ok()) return status;
    if (ledger.stranded.contains(name.step)) return stranded(name);
    if (is_saved || ledger.has_written)
      if (Status status = check_arrays(key, ledger, present); !status.ok()) return status;
    if (is_saved) return check_skip(key, ledger, ledger.steps.at(name.step), present);
  }
  for (const auto& [array_name, array] : before) {
    if (!unaccounted_.contains(array)) continue;
    return fault(
        Code::kInvalid,
        "\"{}\" may hold steps that no job lists, as a loss was accepted for it, or an earlier "
        "release imported or copied it. Nothing was written. Check it, and then run `tarn accept "
        "--resume-steps {}`",
        array_name, for_shell(array_name));
  }
  if (step.begun != token_of(user, step.name))
    return {Code::kRuledOut,
            "since this try began, settle() has answered that its name was not applied, so it "
            "will never be applied. Nothing was written; run it again"};
  return check_room(user);
}

void Ledgers::save(const std::string& user, const NamedStep& step, const Named& arrays) {
  const StepName name(step.name);
  const JobKey key{user, name.job};
  if (!jobs_.contains(key) || !jobs_.at(key).has_written) {
    Ledger ledger = take(key);
    if (!step.is_idle) ledger.arrays.clear();
    ledger.has_written = !step.is_idle;
    put(key, std::move(ledger));
  }
  Ledger& ledger = jobs_.at(key);
  const std::uint64_t age = ledger.steps.size() + 1;
  ledger.steps.emplace(name.step, age);
  users_[user].bytes += item_bytes(name.step);
  if (step.is_idle && ledger.has_written) return;
  ledger.is_accepted_bare &= step.is_idle;
  for (const auto& [array_name, array] : arrays) {
    list(key, array_name,
         {.array = name.is_alone ? origin_of(array) : array,
          .follows = name.is_alone,
          .age = age,
          .first_age = age,
          .is_needed = !step.is_idle && !is_hidden(array_name)});
    if (const auto checked = checked_.find(key); checked != checked_.end())
      checked->second.alive = array;
  }
}

void Ledgers::succeed(ArrayId old, ArrayId successor) {
  const ArrayId origin = origin_of(old);
  origins_.erase(old);
  origins_[successor] = origin;
  latest_[origin] = successor;
}

Status Ledgers::settle(const std::string& user, const std::string& name, std::uint64_t token) {
  const std::array names{name, std::string(kPythonsPrefix) + name};
  if (const auto found = jobs_.find({user, StepName(name).job}); found != jobs_.end()) {
    const Ledger& ledger = found->second;
    if (Status status = check_suspicion(found->first.second, ledger); !status.ok()) return status;
    for (const std::string& one : names) {
      const std::string step = StepName(one).step;
      if (ledger.steps.contains(step) || ledger.stranded.contains(step)) return {Code::kExists};
    }
  }
  User& own = users_[user];
  for (const std::string& one : names) own.tokens[one] = token;
  if (own.tokens.size() <= kMostTokens) return {};
  own.tokens.clear();
  own.usual_token = token;
  return {};
}

std::uint64_t Ledgers::token_of(const std::string& user, const std::string& name) const {
  const auto own = users_.find(user);
  if (own == users_.end()) return 0;
  const auto token = own->second.tokens.find(name);
  return token == own->second.tokens.end() ? own->second.usual_token : token->second;
}

std::vector<JobKey> Ledgers::selected(const JobKey& key, bool is_prefix) const {
  std::vector<JobKey> keys;
  for (auto at = jobs_.lower_bound(key); at != jobs_.end() && at->first.first == key.first; ++at) {
    if (is_prefix ? !at->first.second.starts_with(key.second) : at->first != key) break;
    keys.push_back(at->first);
  }
  return keys;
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

Status Ledgers::forget(const JobKey& key, bool is_prefix) {
  const std::vector<JobKey> keys = selected(key, is_prefix);
  bool is_found = !keys.empty();
  const StepName name(key.second);
  if (const JobKey job{key.first, name.job}; !is_found && jobs_.contains(job)) {
    Ledger ledger = take(job);
    is_found = erase_stranded(ledger, name.step, is_prefix);
    put(job, std::move(ledger));
  }
  if (!is_found) return no_such_job(key.second, is_prefix);
  for (const JobKey& one : keys) take(one);
  users_[key.first].has_forgotten = true;
  return {};
}

Result<std::set<ArrayId>> Ledgers::accept(const JobKey& key, bool is_prefix,
                                          const Present& present) {
  const std::vector<JobKey> keys = selected(key, is_prefix);
  if (keys.empty()) return no_such_job(key.second, is_prefix);
  std::set<ArrayId> arrays;
  for (const JobKey& one : keys) {
    Ledger ledger = take(one);
    for (const auto& [step, names] : std::exchange(ledger.stranded, {})) {
      ledger.steps.emplace(step, 0);
      const Ledger::Listed unmatched{.follows = step.find('/') == step.npos};
      for (const std::string& name : names)
        ledger.arrays.try_emplace(name, unmatched).first->second.first_age = 0;
      ledger.has_written |= !names.empty();
    }
    ledger.suspicion = Suspicion::kNone;
    ledger.is_accepted_bare = true;
    std::set<ArrayId> displaced;
    for (auto& [name, listed] : ledger.arrays) {
      const ArrayId holder = present.named(name);
      if (holder == ArrayId{} || holder == resolved(listed)) continue;
      displaced.insert(listed.array);
      listed.array = listed.follows ? origin_of(holder) : holder;
    }
    std::erase_if(ledger.arrays, [&](const auto& item) {
      return item.second.is_alias && displaced.contains(item.second.array);
    });
    for (auto& [name, listed] : ledger.arrays) {
      listed.is_needed |= ledger.has_written && present.named(name) != ArrayId{};
      listed.is_needed &= present.exists(resolved(listed));
      if (!present.exists(resolved(listed))) continue;
      ledger.is_accepted_bare = false;
      if (ledger.has_written) arrays.insert(resolved(listed));
    }
    put(one, std::move(ledger));
  }
  return arrays;
}

void Ledgers::release(const std::string& user, const std::string& name, ArrayId array) {
  for (const JobKey& key : listers_of(array)) {
    auto& arrays = jobs_.at(key).arrays;
    if (key.first == user && arrays.contains(name) && resolved(arrays.at(name)) == array)
      arrays.at(name).is_needed = false;
  }
}

void Ledgers::restore(RestoredJobs restored, const Named& arrays,
                      const std::set<std::string>& owners) {
  unaccounted_.merge(restored.brought.unaccounted);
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
  for (auto& [key, ledger] : restored.taken_back.jobs) {
    if (const Ledger later = take(key); later.has_written) {
      if (!std::exchange(ledger.has_written, true) && !ledger.is_blind) ledger.arrays.clear();
      ledger.is_accepted_bare |= ledger.arrays.empty() && !ledger.steps.empty();
      for (const auto& [name, listed] : later.arrays) {
        const ArrayId array = arrays.contains(name) ? arrays.at(name) : kVacant;
        if (!listed.is_alias)
          ledger.arrays.try_emplace(name, Ledger::Listed{array, listed.follows});
      }
    }
    put(key, std::move(ledger));
  }
}

JobRecords Ledgers::records(const std::string& user) const {
  JobRecords all{.unaccounted = user.empty() ? unaccounted_ : std::set<ArrayId>{}};
  for (const auto& [key, ledger] : jobs_) {
    if (!user.empty() && key.first != user) continue;
    for (auto& [name, listed] : (all.jobs[key] = ledger).arrays) listed.array = resolved(listed);
  }
  return all;
}

void Ledgers::note_name_given(const std::string& name) {
  ++names_given_;
  last_names_given_.push_back(name);
  if (last_names_given_.size() > kMostNamesGiven) last_names_given_.pop_front();
}

void Ledgers::note_creation(const std::string& name) {
  if (!listers_.contains(kVacant)) return;
  for (const JobKey& key : listers_.at(kVacant)) {
    const auto job = jobs_.find(key);
    if (job == jobs_.end()) continue;
    auto& arrays = job->second.arrays;
    if (!arrays.contains(name) || arrays.at(name).array != kVacant) continue;
    arrays.erase(name);
    missing_.erase(key);
    users_[key.first].bytes -= item_bytes(name);
  }
}

// A job's newer result may take the name of an older one. The reverse would take steps back.
void Ledgers::note_rename(ArrayId array, const std::string& from, const std::string& to) {
  for (const JobKey& key : listers_of(array)) {
    Ledger& ledger = jobs_.at(key);
    const auto own = ledger.arrays.find(from);
    if (!ledger.has_written || own == ledger.arrays.end() || resolved(own->second) != array)
      continue;
    const auto older = ledger.arrays.find(to);
    const bool is_new = older == ledger.arrays.end();
    if (is_new ? !check_room(key.first).ok()
               : older->second.age >= own->second.age && resolved(older->second) != array)
      continue;
    Ledger::Listed renamed = own->second;
    renamed.is_alias = is_new || older->second.is_alias;
    if (!is_new) renamed.age = std::max(renamed.age, older->second.age);
    own->second.is_needed = false;
    list(key, to, renamed);
  }
}

void Ledgers::note_removal(ArrayId array) {
  unaccounted_.erase(array);
  for (const JobKey& key : listers_of(array)) missing_.erase(key);
  if (!latest_.contains(array)) listers_.erase(array);
  if (const auto origin = origins_.extract(array)) {
    latest_.erase(origin.mapped());
    listers_.erase(origin.mapped());
  }
}

void Ledgers::note_loss(const std::set<ArrayId>& arrays) {
  if (!is_ready_) return;
  unaccounted_.insert(arrays.begin(), arrays.end());
  const auto is_lost = [&](const auto& item) { return arrays.contains(resolved(item.second)); };
  for (auto& [key, ledger] : jobs_) {
    if ((ledger.has_written || ledger.is_blind) && std::ranges::any_of(ledger.arrays, is_lost))
      ledger.suspicion = Suspicion::kLoss;
  }
}

}  // namespace tarn::catalog
