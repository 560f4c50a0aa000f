#include "store/catalog/old_steps.hpp"

#include "store/blocks/receipts.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {
namespace {

// A Python step also saved a tiny array under this, its *mark*. In 0.4.0 that was its only record.
constexpr std::string_view kMarksPrefix = "steps/";

class OldSteps {
 public:
  explicit OldSteps(const std::vector<const ArrayInfo*>& arrays) {
    for (const ArrayInfo* array : arrays) by_name_[array->name] = by_id_[array->id] = array;
  }

  void add(const std::string& user, const StepName& name, blocks::SavedName step, bool is_lost) {
    Ledger& ledger = jobs_[{user, name.job}];
    // Release 0.3.0 kept no list, so it may have written any array that is as old.
    const bool is_unlisted = step.wrote.empty() && !step.is_idle;
    for (auto old = by_id_.begin();
         is_unlisted && old != by_id_.end() && is_from_before_runs(old->first); ++old)
      if (old->second->owner == user) step.wrote[old->first] = old->second->name;
    bool is_in_place = !is_unlisted || !step.wrote.empty();
    std::map<std::string, Ledger::Listed> arrays;
    for (auto [id, then] : step.wrote) {
      is_in_place &= by_id_.contains(id);
      if (then == blocks::kStepMark) {
        marks_.insert(id);
        continue;
      }
      if (then.empty() && by_id_.contains(id)) then = by_id_.at(id)->name;
      is_in_place &= !by_name_.contains(then) || by_name_.at(then)->id == id;
      if (!then.empty() && !is_hidden(then)) arrays[then] = {id, name.is_alone};
    }
    if (!is_in_place) {
      std::set<std::string>& names = ledger.stranded[name.step];
      for (const auto& [then, listed] : arrays)
        if (!step.is_idle) names.insert(then);
      return;
    }
    if (is_lost && !step.is_idle) ledger.suspicion = Ledger::Suspicion::kLoss;
    note(ledger, name, std::move(arrays), step.is_idle);
  }

  Jobs with_bare_marks(bool are_lost) && {
    for (const auto& [text, array] : by_name_) {
      if (!text.starts_with(kMarksPrefix) || array->standing.is_tag || array->layout.rank != 1 ||
          array->layout.length() != 1 || marks_.contains(array->id))
        continue;
      const StepName name(std::string(kPythonsPrefix) + text.substr(kMarksPrefix.size()));
      Ledger& ledger = jobs_[{array->owner, name.job}];
      if (ledger.steps.contains(name.step) || ledger.stranded.contains(name.step)) continue;
      ledger.is_blind = true;
      if (are_lost) ledger.suspicion = Ledger::Suspicion::kLoss;
      note(ledger, name, {{text, {array->id}}}, true);
    }
    return std::move(jobs_);
  }

 private:
  static void note(Ledger& ledger, const StepName& name,
                   std::map<std::string, Ledger::Listed> arrays, bool are_stand_ins) {
    ledger.steps.emplace(name.step, 0);
    if (arrays.empty() || (are_stand_ins && ledger.has_written)) return;
    if (!are_stand_ins && !std::exchange(ledger.has_written, true)) ledger.arrays.clear();
    for (const auto& [then, listed] : arrays)
      (ledger.arrays[then] = listed).is_needed = !are_stand_ins;
  }

  std::map<ArrayId, const ArrayInfo*> by_id_;
  std::map<std::string, const ArrayInfo*> by_name_;
  std::set<ArrayId> marks_;
  Jobs jobs_;
};

JobRecords records_from(const State& state, blocks::ListNames::Reply found) {
  const bool has_had_loss = !state.directory().doubts().losses.empty();
  blocks::SavedNames steps;
  std::set<std::string> lost;
  for (auto& [name, step] : found.applied) {
    if (has_had_loss && (step.map_version == 0 || step.map_version < state.map().last_loss.version))
      lost.insert(name);
    steps[name] = {std::move(step.wrote), step.is_idle};
  }
  if (has_had_loss) lost.insert("");
  return {jobs_of_old_steps(steps, state.directory().all_arrays(), lost), std::move(found.holders)};
}

void log_parts(Replica& replica, const std::shared_ptr<std::vector<JobRecords>>& parts,
               const Task& then) {
  const entry::OldSteps entry{std::move(parts->back()), parts->size() == 1};
  parts->pop_back();
  replica.propose(entry, [&replica, parts, then](const Result<Outcome>& logged) {
    logged.ok() && !parts->empty() ? log_parts(replica, parts, then) : then();
  });
}

// An import, or a copy that has long outlived its original, holds receipts of steps that have no
// record. If there are any, a second reading seeks their arrays, which become unaccounted.
void read_records(Replica& replica, blocks::Router& router, const std::set<std::uint64_t>& sought,
                  const Task& then) {
  constexpr std::size_t kBytesInEntry = std::size_t{1} << 20;
  std::vector<std::pair<GroupId, net::Request>> requests;
  for (const GroupId group : all_groups(replica.state().map()))
    if (group != kCatalogGroup)
      requests.emplace_back(group, net::request({}, blocks::ListNames{group, sought}));
  const auto all = std::make_shared<blocks::ListNames::Reply>();
  const auto one_done = gather(requests.size(), [&replica, &router, all, is_first = sought.empty(),
                                                 then](const Status& heard) {
    if (!heard.ok() || !replica.leading()) return then();
    for (const auto& [name, step] : all->applied)
      if (const auto key = blocks::Receipts::key_of(name)) all->receipts.erase(key->checksum);
    if (is_first && !all->receipts.empty())
      return read_records(replica, router, all->receipts, then);
    const JobRecords records = records_from(replica.state(), std::move(*all));
    log_parts(replica, std::make_shared<std::vector<JobRecords>>(records.in_parts(kBytesInEntry)),
              then);
  });
  router.call_each(std::move(requests), [all, one_done](std::size_t, Result<Buffer> reply) {
    auto part = net::parse<blocks::ListNames::Reply>(std::move(reply));
    if (part.ok()) {
      all->applied.merge(part->applied);
      all->receipts.merge(part->receipts);
      all->holders.merge(part->holders);
    }
    one_done(part.status());
  });
}

}  // namespace

Jobs jobs_of_old_steps(const blocks::SavedNames& steps, const std::vector<const ArrayInfo*>& arrays,
                       const std::set<std::string>& lost) {
  OldSteps old(arrays);
  for (const auto& [key, step] : steps) {
    const auto [user, name] = blocks::user_and_name_in(key);
    if (!name.empty() && !is_token_under(blocks::kExtensionsPrefix, name))
      old.add(user, StepName(name), step, lost.contains(key));
  }
  return std::move(old).with_bare_marks(!lost.empty());
}

void take_in_old_steps(Replica& replica, blocks::Router& router, const Task& then) {
  read_records(replica, router, {}, then);
}

}  // namespace tarn::catalog
