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
  OldSteps(const std::vector<const ArrayInfo*>& arrays, const Past& past) : past_(past) {
    for (const ArrayInfo* array : arrays) by_name_[array->name] = by_id_[array->id] = array;
  }

  void add(const std::string& user, const StepName& name, blocks::SavedName step, bool is_lost) {
    Ledger& ledger = jobs_[{user, name.job}];
    // Release 0.3.0 kept no list, so it may have written any array that is as old.
    const bool is_unlisted = step.wrote.empty() && !step.is_idle;
    for (auto old = by_id_.begin();
         is_unlisted && old != by_id_.end() && is_from_before_runs(old->first); ++old)
      if (old->second->owner == user) step.wrote[old->first] = old->second->name;
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (mark) marks_.insert(*mark);
    bool is_in_place = !is_unlisted || !step.wrote.empty();
    bool is_at_home = true;
    std::set<std::string> written_as;
    std::map<std::string, Ledger::Listed> arrays;
    for (auto [written, then] : step.wrote) {
      const ArrayId id =
          mark && past_.successors.contains(written) ? past_.successors.at(written) : written;
      is_in_place &= by_id_.contains(id);
      if (written == mark) continue;
      const std::string now = by_id_.contains(id) ? by_id_.at(id)->name : "";
      if (then.empty()) then = now;
      is_at_home &= then == now;
      if (!then.empty() && !is_hidden(then)) written_as.insert(then);
      for (const std::string& one : names_of(id, then, now)) {
        is_in_place &= !by_name_.contains(one) || by_name_.at(one)->id == id;
        arrays[one] = {id, name.is_alone, one != then, 0, 0, one == now};
      }
    }
    // A restore left a note on the marks of the steps that it undid.
    if (!is_in_place || (mark && past_.noted.contains(*mark) && !is_at_home)) {
      ledger.stranded[name.step] = step.is_idle ? std::set<std::string>{} : written_as;
      return;
    }
    if (is_lost && !step.is_idle) ledger.suspicion = Ledger::Suspicion::kLoss;
    for (const auto& [one, listed] : arrays)
      if (step.is_idle) ledger.later.inputs[name.step][one] = listed.array;
    note(ledger, name, arrays, step.is_idle);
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
      if (past_.noted.contains(array->id)) {
        ledger.stranded[name.step] = {};
      } else {
        note(ledger, name, {{text, {array->id}}}, true);
      }
    }
    for (auto& [key, ledger] : jobs_) drop_written_inputs(ledger);
    return std::move(jobs_);
  }

 private:
  // All that the array has had since it had the name `then`.
  std::set<std::string> names_of(ArrayId array, const std::string& then,
                                 const std::string& now) const {
    std::set<std::string> names{then, now};
    if (const auto former = past_.names.find(array); former != past_.names.end() && then != now) {
      const std::vector<std::string>& all = former->second;
      names.insert(std::find(all.rbegin(), all.rend(), then).base(), all.end());
    }
    std::erase_if(names, [&](const std::string& one) {
      return one.empty() || is_hidden(one) || (is_reserved(one) && one != now);
    });
    return names;
  }

  static void note(Ledger& ledger, const StepName& name,
                   const std::map<std::string, Ledger::Listed>& arrays, bool are_stand_ins) {
    ledger.steps.emplace(name.step, 0);
    if (arrays.empty() || (are_stand_ins && ledger.has_written)) return;
    if (!are_stand_ins && !std::exchange(ledger.has_written, true)) ledger.arrays.clear();
    for (const auto& [one, listed] : arrays)
      (ledger.arrays[one] = listed).is_needed &= !are_stand_ins;
  }

  static void drop_written_inputs(Ledger& ledger) {
    if (!ledger.has_written) return;
    for (auto& [step, inputs] : ledger.later.inputs)
      std::erase_if(inputs, [&](const auto& input) { return ledger.arrays.contains(input.first); });
    std::erase_if(ledger.later.inputs, [](const auto& step) { return step.second.empty(); });
  }

  const Past& past_;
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
  Past past = state.directory().past();
  past.noted = std::move(found.holders);
  return {jobs_of_old_steps(steps, state.directory().all_arrays(), past, lost), past.noted};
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
                       const Past& past, const std::set<std::string>& lost) {
  OldSteps old(arrays, past);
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
