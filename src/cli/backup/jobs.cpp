#include "cli/backup/jobs.hpp"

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

// Of the keys that a name selects. Users may well have jobs of the same name.
Status narrow(std::set<catalog::JobKey>& keys, const std::string& name,
              const std::set<std::string>& owners) {
  const auto has_one_user = [&] {
    return keys.empty() || keys.begin()->first == keys.rbegin()->first;
  };
  if (keys.empty())
    return fault(Code::kNotFound, "neither the backup nor the cluster has a job \"{}\"", name);
  if (!has_one_user())
    std::erase_if(keys, [&](const auto& key) { return !owners.contains(key.first); });
  if (!keys.empty() && has_one_user()) return {};
  return fault(Code::kInvalid, "several users have a job \"{}\". Name one user's arrays too", name);
}

}  // namespace

JobChoice::JobChoice(const backup::Contents& contents) {
  std::vector<const catalog::ArrayInfo*> all;
  for (const catalog::ArrayInfo& array : contents.arrays)
    arrays_[array.id] = all.emplace_back(&array);
  saved_ = contents.jobs.records
               ? *contents.jobs.records
               : catalog::JobRecords{catalog::jobs_of_old_steps(contents.old_steps, all),
                                     with_unrecorded_steps(contents)};
}

Status JobChoice::choose(const catalog::Jobs& present, Selection& selection) {
  std::set<std::string> owners;
  for (const std::string& name : selection.names)
    for (const auto& [id, array] : arrays_)
      if (catalog::Selection(name, name == array->name).includes(array->name, false))
        owners.insert(array->owner);
  for (const bool is_prefix : {false, true}) {
    for (const std::string& name : is_prefix ? selection.job_prefixes : selection.jobs) {
      std::set<catalog::JobKey> keys;
      for (const catalog::Jobs* jobs : {&present, &std::as_const(saved_).jobs})
        for (const auto& [key, ledger] : *jobs)
          if (is_prefix ? key.second.starts_with(name) : key.second == name) keys.insert(key);
      if (Status status = narrow(keys, name, owners); !status.ok()) return status;
      named_.merge(keys);
    }
  }
  if (named_.empty() || !selection.names.empty()) return {};
  std::set<std::string> names;
  for (const auto& [key, ledger] : saved_.jobs) {
    if (!named_.contains(key) || !ledger.has_written) continue;
    for (const auto& [name, listed] : ledger.arrays)
      if (arrays_.contains(listed.array)) names.insert(arrays_.at(listed.array)->name);
  }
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
  }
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
      is_touched |= ledger.has_written && (now != restored.end() || names.contains(name));
      is_whole &= now != restored.end() || !arrays_.contains(listed.array);
      if (listed.array == catalog::Ledgers::kVacant) continue;
      listed.array = now == restored.end() || jobs.is_aside ? ArrayId{} : now->second;
    }
    if (!is_whole) ledger.suspicion = catalog::Ledger::Suspicion::kRestore;
    if (is_taken_back || is_touched)
      (is_taken_back ? jobs.taken_back : jobs.brought).jobs[key] = std::move(ledger);
  }
  return jobs;
}

}  // namespace tarn::cli
