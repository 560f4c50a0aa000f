#include "cli/backup/jobs.hpp"

#include <fmt/ranges.h>

#include "store/catalog/grant.hpp"
#include "store/catalog/old_steps.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

// A receipt that has no record is of a step that a loss had parted, or whose arrays had long gone.
std::set<ArrayId> with_unrecorded_steps(const backup::Contents& contents) {
  std::set<std::uint64_t> recorded;
  for (const auto& [name, step] : contents.old_steps)
    recorded.insert(blocks::Receipts::key_of(name).value_or(blocks::ReceiptKey{}).checksum);
  const auto is_unrecorded = [&](const blocks::ReceiptKey& key) {
    return key.is_of_step() && !recorded.contains(key.checksum);
  };
  std::set<ArrayId> arrays;
  for (const auto& [array, keys] : contents.old_receipts)
    if (std::ranges::any_of(keys, is_unrecorded)) arrays.insert(array);
  return arrays;
}

bool is_writable_by(const std::string& user, const catalog::ArrayInfo& array) {
  return catalog::Grant{array.owner, array.shares}.right_of(user) == Right::write;
}

}  // namespace

JobChoice::JobChoice(const backup::Contents& contents, std::uint32_t format) {
  std::vector<const catalog::ArrayInfo*> all;
  for (const catalog::ArrayInfo& array : contents.arrays)
    by_name_[array.name] = arrays_[array.id] = all.emplace_back(&array);
  if (contents.jobs.records) {
    saved_ = *contents.jobs.records;
    if (format == 3)
      for (auto& [key, ledger] : saved_.jobs) ledger.mark_old_idle_steps();
    return;
  }
  const catalog::Past past{.names = contents.old_names, .noted = with_unrecorded_steps(contents)};
  saved_ = {catalog::jobs_of_old_steps(contents.old_steps, all, past), past.noted};
}

std::set<std::string> JobChoice::arrays_of(const catalog::JobKey& key, const catalog::Jobs& present,
                                           const std::set<std::string>& taken) const {
  std::set<std::string> names;
  const auto add = [&](ArrayId array) {
    if (arrays_.contains(array)) names.insert(arrays_.at(array)->name);
  };
  if (const auto saved = saved_.jobs.find(key);
      saved != saved_.jobs.end() && saved->second.has_written)
    for (const auto& [name, listed] : saved->second.arrays) add(listed.array);
  const auto later = present.find(key);
  if (later == present.end() || !later->second.has_written) return names;
  for (const auto& [name, listed] : later->second.arrays) {
    add(listed.array);
    add(listed.later.first);
    // A name that only a rename gave may be the one under which its array was just set aside.
    if (by_name_.contains(name) && is_writable_by(key.first, *by_name_.at(name)) &&
        !(listed.is_alias && taken.contains(name)))
      names.insert(name);
  }
  return names;
}

// Of the keys that a name selects. Users may well have jobs of the same name.
Status JobChoice::narrow(std::set<catalog::JobKey>& keys, const std::string& name,
                         const catalog::Jobs& present, const Selection& selection) const {
  std::erase_if(keys,
                [&](const auto& key) { return selection.user.value_or(key.first) != key.first; });
  if (keys.empty())
    return fault(Code::kNotFound, "neither the backup nor the cluster has a job \"{}\"{}", name,
                 selection.user ? " of that user" : "");
  std::set<std::string> users;
  for (const auto& [user, job] : keys) users.insert(user);
  if (users.size() == 1) return {};
  std::map<std::string, const catalog::ArrayInfo*> named;
  for (const auto& [text, array] : by_name_)
    for (const std::string& wanted : selection.names)
      if (catalog::Selection(wanted, wanted == text).includes(text, false)) named[text] = array;
  std::set<std::string> writers;
  for (const catalog::JobKey& key : keys)
    for (const std::string& array : arrays_of(key, present, {}))
      if (named.contains(array)) writers.insert(key.first);
  // No ledger lists an array that its job has only added to outside steps.
  if (writers.empty())
    for (const auto& [text, array] : named)
      std::ranges::copy_if(users, std::inserter(writers, writers.end()),
                           [&one = *array](const auto& user) { return is_writable_by(user, one); });
  std::erase_if(keys, [&](const auto& key) { return !writers.contains(key.first); });
  if (writers.size() == 1) return {};
  std::vector<std::string> options;
  options.reserve(users.size());
  for (const std::string& user : users) options.push_back("--user " + catalog::for_shell(user));
  return fault(Code::kInvalid, "several users have a job \"{}\". Add {}", name,
               fmt::join(options, " or "));
}

Status JobChoice::choose(const catalog::Jobs& present, const std::set<std::string>& taken,
                         Selection& selection) {
  for (const bool is_prefix : {false, true}) {
    for (const std::string& name : is_prefix ? selection.job_prefixes : selection.jobs) {
      std::set<catalog::JobKey> keys;
      for (const catalog::Jobs* jobs : {&present, &std::as_const(saved_).jobs})
        for (const auto& [key, ledger] : *jobs)
          if (is_prefix ? key.second.starts_with(name) : key.second == name) keys.insert(key);
      if (Status status = narrow(keys, name, present, selection); !status.ok()) return status;
      named_.merge(keys);
    }
  }
  if (named_.empty())
    return selection.user ? fault(Code::kInvalid, "--user goes with --job or --job-prefix")
                          : Status{};
  std::set<std::string> names(selection.names.begin(), selection.names.end());
  for (const catalog::JobKey& key : named_) names.merge(arrays_of(key, present, taken));
  selection.names.assign(names.begin(), names.end());
  if (!names.empty()) return {};
  return fault(Code::kNotFound,
               "the backup lists no array of that job. Name the arrays to restore");
}

catalog::RestoredJobs JobChoice::for_arrays(const std::map<ArrayId, ArrayId>& restored,
                                            const Selection& selection) const {
  catalog::RestoredJobs jobs{.is_aside = !selection.new_name.empty()};
  std::set<std::string> names;
  std::set<std::string> owners;
  for (const auto& [old, array] : restored) {
    names.insert(arrays_.at(old)->name);
    owners.insert(arrays_.at(old)->owner);
    if (saved_.unaccounted.contains(old)) jobs.brought.unaccounted.insert(array);
    if (saved_.later.stepped.contains(old)) jobs.brought.later.stepped.insert(array);
  }
  if (selection.names.empty()) jobs.taken_back.later.forgetters = saved_.later.forgetters;
  // One that stays behind may still be in the cluster.
  const auto renumbered = [&](ArrayId array) {
    return restored.contains(array) && !jobs.is_aside ? restored.at(array) : array;
  };
  for (const catalog::JobKey& key : named_) jobs.taken_back.jobs[key] = {};
  for (auto [key, ledger] : saved_.jobs) {
    const bool is_taken_back = selection.names.empty() || named_.contains(key);
    bool is_touched = ledger.may_rest_on_any() && owners.contains(key.first);
    bool is_whole = is_taken_back || (!ledger.may_rest_on_any() && !jobs.is_aside);
    for (const auto& [step, written] : ledger.stranded)
      for (const std::string& name : written) is_touched |= names.contains(name);
    if (!ledger.has_written)
      std::erase_if(ledger.arrays, [&](const auto& item) {
        return arrays_.contains(item.second.array) && !restored.contains(item.second.array);
      });
    for (auto& [name, listed] : ledger.arrays) {
      const auto now = restored.find(listed.array);
      const bool has_name =
          names.contains(name) && (by_name_.at(name)->owner == key.first ||
                                   !listed.is_given_up(arrays_.contains(listed.array)));
      is_touched |= ledger.has_written && (now != restored.end() || has_name);
      is_whole &= now != restored.end() || !arrays_.contains(listed.array);
      if (ledger.has_written && now != restored.end())
        jobs.brought.later.stepped.insert(now->second);
      listed.later.first = renumbered(listed.later.first);
      if (listed.array == catalog::Ledger::kVacant) continue;
      listed.array = now == restored.end() || jobs.is_aside ? ArrayId{} : now->second;
    }
    for (auto& [step, inputs] : ledger.later.inputs)
      for (auto& [name, array] : inputs) array = renumbered(array);
    for (const ArrayId array : std::exchange(ledger.later.parted, {}))
      ledger.later.parted.insert(renumbered(array));
    if (!is_whole) ledger.suspicion = catalog::Ledger::Suspicion::kRestore;
    if (is_taken_back || is_touched)
      (is_taken_back ? jobs.taken_back : jobs.brought).jobs[key] = std::move(ledger);
  }
  return jobs;
}

}  // namespace tarn::cli
