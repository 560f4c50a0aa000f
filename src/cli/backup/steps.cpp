#include "cli/backup/steps.hpp"

#include "cli/backup/restored_places.hpp"
#include "store/catalog/numbering.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/committer.hpp"
#include "store/client/steps.hpp"

namespace tarn::cli {
namespace {

template <class Message>
Result<std::vector<typename Message::Reply>> ask_groups(StoreConnection& store,
                                                        const std::vector<Message>& requests) {
  using Replies = std::vector<typename Message::Reply>;
  if (requests.empty()) return Replies{};
  return store.connection().await<Replies>(
      [&](auto done) { store.client().cluster().call_all(requests, std::move(done)); });
}

Result<StepRecords> list_records(StoreConnection& store, const std::set<ArrayId>& listed) {
  std::vector<blocks::ListNames> requests(catalog::first_tier(store.map()).count);
  for (std::uint32_t group = 0; group < requests.size(); ++group)
    requests[group].group = GroupId{group};
  auto parts = ask_groups(store, requests);
  if (!parts.ok()) return parts.status();
  StepRecords steps;
  const auto is_listed = [&](const auto& item) { return listed.contains(item.first); };
  for (blocks::ListNames::Reply& part : *parts) {
    steps.merge(part.applied);
    // Such a step is saved once its arrays have their names.
    for (auto& [name, step] : part.reserved)
      if (std::ranges::any_of(step.wrote, is_listed)) steps[name] = std::move(step);
  }
  return steps;
}

Result<blocks::Receipts::Keys> receipts_in(StoreConnection& store,
                                           const store::Snapshot& snapshot) {
  constexpr std::size_t kGroupsAtOnce = 64;  // Most have the same ones, which would fill memory.
  blocks::Receipts::Keys receipts;
  for (auto next = snapshot.index.begin(); next != snapshot.index.end();) {
    std::vector<blocks::ListReceipts> requests;
    for (; next != snapshot.index.end() && requests.size() < kGroupsAtOnce; ++next)
      requests.push_back({next->first, next->second});
    auto parts = ask_groups(store, requests);
    if (!parts.ok()) return parts.status();
    for (blocks::Receipts::Keys& part : *parts)
      for (auto& [array, keys] : part) receipts[array].merge(keys);
  }
  return receipts;
}

void add_receipts_of(const std::string& name, const blocks::Written& wrote,
                     blocks::Receipts::Keys& receipts) {
  if (const auto key = blocks::Receipts::key_of(name))
    for (const auto& [array, then] : wrote) receipts[array].insert(*key);
}

// Those that have lost writes in an accepted loss.
Result<std::set<std::string>> find_parted(StoreConnection& store, const StepRecords& steps) {
  constexpr std::size_t kQuestionsAtOnce = std::size_t{1} << 14;
  const catalog::ClusterMap map = store.map();
  std::set<std::string> parted;
  for (auto next = steps.begin(); next != steps.end();) {
    std::vector<blocks::FindLostWrites> requests(map.groups.size());
    for (std::size_t count = 0; next != steps.end() && count < kQuestionsAtOnce; ++next) {
      for (blocks::HasWrites& question : store::questions_about(next->first, next->second, map)) {
        blocks::FindLostWrites& request = requests[number(question.group)];
        request.group = question.group;
        request.questions.push_back(std::move(question));
        ++count;
      }
    }
    std::erase_if(requests, [](const auto& request) { return request.questions.empty(); });
    const auto lost = ask_groups(store, requests);
    if (!lost.ok()) return lost.status();
    for (const std::vector<std::string>& names : *lost) parted.insert(names.begin(), names.end());
  }
  return parted;
}

// A Python step's record also passes to an array that overwrites its result.
bool is_overwritten(const backup::Contents& contents, const std::string& name, ArrayId array) {
  const auto key = blocks::Receipts::key_of(name);
  return key && key->exact.kind == blocks::ReceiptKey::Kind::kPython &&
         !(contents.receipts.contains(array) && contents.receipts.at(array).contains(*key));
}

// The steps with the restored arrays' new IDs.
blocks::SavedNames steps_for(const backup::Contents& contents, const Restored& restored,
                             ArrayId gone, bool is_whole) {
  // Early releases kept no list of a step's arrays. Such a step may have written any that is as
  // old.
  blocks::SavedName unlisted{.is_idle = true};
  std::set<ArrayId> listed;
  for (const catalog::ArrayInfo& array : contents.arrays) {
    listed.insert(array.id);
    if (catalog::is_from_before_runs(array.id)) unlisted.wrote[array.id] = array.name;
  }
  blocks::SavedNames steps;
  for (const auto& [name, saved] : contents.steps) {
    const blocks::SavedName& old = saved.wrote.empty() && !saved.is_idle ? unlisted : saved;
    blocks::SavedName step{.is_idle = old.is_idle};
    const std::optional<ArrayId> mark = blocks::mark_in(old.wrote);
    const auto lacks_it = [&, &name = name](const auto& item) {
      return is_overwritten(contents, name, item.first);
    };
    if (!is_whole && mark && !listed.contains(*mark) && std::ranges::all_of(old.wrote, lacks_it))
      continue;  // Nothing is left of it.
    const bool has_mark = mark && restored.contains(*mark);
    for (const auto& [array, then] : old.wrote) {
      if (restored.contains(array)) {
        step.wrote[restored.at(array).id] = then;
      } else if (then != blocks::kStepMark) {
        // A name that was free at the backup's instant may have gone to a later step's array. Only
        // a step that has a mark can tell that.
        if (std::string& known = step.wrote[gone];
            known.empty() && (has_mark || listed.contains(array)))
          known = then;
      } else if (!listed.contains(array)) {  // Nobody has removed a mark that is only left out.
        step.wrote[gone] = then;
      }
    }
    if (is_whole || step.wrote.size() > step.wrote.count(gone))
      steps.emplace(name, std::move(step));
  }
  return steps;
}

// Whether the name now belongs to a step whose results the restored arrays don't stand in for.
bool has_other_results(const blocks::NameRecord& now, const blocks::SavedName& saved,
                       const std::map<ArrayId, std::string>& restored_names) {
  if (now.is_idle) return false;
  bool has_results = false;
  for (const auto& [array, then] : now.wrote) {
    if (then == blocks::kStepMark) continue;
    has_results |= !now.gone.contains(array);
    for (const auto& [old, old_name] : saved.wrote) {
      if (restored_names.contains(old) && (restored_names.at(old) == then || old == array))
        return false;
    }
  }
  return has_results;
}

struct Contest {
  std::set<std::string> lost;  // The backup's names that other jobs keep.
  // Those jobs may have yet to reach these, which must not then be skipped.
  std::set<std::string> open;
};

Contest contest_for(const StepRecords& present, const backup::Contents& contents,
                    const Arrays& chosen) {
  std::map<ArrayId, std::string> restored_names;
  for (const catalog::ArrayInfo& array : chosen) restored_names[array.id] = array.name;
  const auto is_restored = [&](const auto& item) {
    return item.second != blocks::kStepMark && restored_names.contains(item.first);
  };
  const auto user_and_is_python = [](const std::string& name) {
    const std::string plain = blocks::plain_name(name);
    return std::pair(name.substr(0, name.size() - plain.size()),
                     plain.starts_with(blocks::kPythonsPrefix));
  };
  Contest contest;
  std::set<std::pair<std::string, bool>> rivals;
  for (const auto& [name, step] : contents.steps) {
    if (!present.contains(name) || std::ranges::none_of(step.wrote, is_restored) ||
        !has_other_results(present.at(name), step, restored_names))
      continue;
    contest.lost.insert(name);
    if (!step.is_idle) rivals.insert(user_and_is_python(name));
  }
  for (const auto& [name, step] : contents.steps) {
    // All that a Python step writes is new, so that would not show whose it is.
    if (const auto own = user_and_is_python(name); rivals.contains(own))
      (own.second ? contest.lost : contest.open).insert(name);
  }
  return contest;
}

// Its function will run, and it will be skipped only if it then writes just these arrays.
blocks::SavedName only_for(blocks::Written arrays, ArrayId gone) {
  arrays.try_emplace(gone);
  return {std::move(arrays), true};
}

// The names that a later C++ step's arrays had may be free now, for its job to make them anew.
Status free_later_names(StoreConnection& store, const StepRecords& present,
                        const RestoredPlaces& places, ArrayId gone, blocks::SavedNames& steps) {
  std::set<ArrayId> arrays;
  for (const auto& [name, step] : present)
    for (const auto& [array, then] : step.wrote)
      if (!step.gone.contains(array)) arrays.insert(array);
  const auto names = store.ask<catalog::NamesOf::Reply>(&store::Client::names_of, arrays);
  if (!names.ok()) return names.status();
  if (arrays.empty()) return {};
  auto receipts = list_receipts(store);
  if (!receipts.ok()) return receipts.status();
  const LaterSteps judge(places, present, *names, {}, std::move(*receipts));
  const auto is_taken = [&](const auto& item) { return places.has_array_named(item.second); };
  StepRecords later;
  for (const auto& [name, step] : present) {
    if (!step.is_idle && !blocks::mark_in(step.wrote) && step.gone.size() < step.wrote.size() &&
        !std::ranges::all_of(step.wrote, is_taken) && judge.has_cleared(name, step.wrote))
      later.emplace(name, step);
  }
  const auto parted = find_parted(store, later);
  if (!parted.ok()) return parted.status();
  for (const auto& [name, step] : later)
    if (!parted->contains(name)) steps.emplace(name, only_for(step.wrote, gone));
  return {};
}

// A step that wrote nothing is known to be saved for the arrays that are still here, too.
void keep_open_arrays(const blocks::NameRecord& now, blocks::SavedName& step) {
  if (!now.is_idle || !step.is_idle) return;
  for (const auto& item : now.wrote) {
    if (!now.gone.contains(item.first) && step.wrote.size() < blocks::kMaxNamedArrays)
      step.wrote.insert(item);
  }
}

}  // namespace

Result<StepRecords> list_steps(StoreConnection& store, const backup::Contents& contents) {
  std::set<ArrayId> listed;
  for (const catalog::ArrayInfo& array : contents.arrays) listed.insert(array.id);
  Result<StepRecords> steps = list_records(store, listed);
  if (!steps.ok()) return steps;
  // A recording group may have yet to hear that such an array has a successor.
  std::set<ArrayId> missing;
  for (const auto& [name, step] : *steps) {
    for (const auto& [array, then] : step.wrote)
      if (!listed.contains(array) && !step.gone.contains(array)) missing.insert(array);
  }
  if (missing.empty()) return steps;
  for (const ArrayId array : missing) {
    const auto heard = ask_groups(store, std::vector{catalog::FinishRemoval{array}});
    if (!heard.ok()) return heard.status();
  }
  return list_records(store, listed);
}

Result<blocks::Receipts::Keys> list_receipts(StoreConnection& store) {
  const catalog::GroupRange tier = store.map().last_tier();
  store::Snapshot now;
  for (std::uint32_t group = tier.first; group < tier.end(); ++group)
    now.index[GroupId{group}] = std::numeric_limits<LogIndex>::max();
  return receipts_in(store, now);
}

// A step that was saved about then has left receipts beside its writes, so those tell.
Status add_steps_in(StoreConnection& store, const store::Snapshot& snapshot, StepRecords before,
                    bool may_omit_idle, backup::Contents& contents) {
  const Result<StepRecords> after = list_steps(store, contents);
  if (!after.ok()) return after.status();
  Result<blocks::Receipts::Keys> receipts = receipts_in(store, snapshot);
  if (!receipts.ok()) return receipts.status();
  for (const auto& [name, step] : *after) {
    const auto old = before.find(name);
    if (old != before.end() && old->second.wrote == step.wrote &&
        old->second.is_idle == step.is_idle)
      continue;
    if (step.is_idle && !may_omit_idle) return fault(Code::kConflict, "steps keep being saved");
    const auto key = blocks::Receipts::key_of(name);
    for (const auto& [array, then] : step.wrote)
      if (key && receipts->contains(array) && receipts->at(array).contains(*key))
        before[name] = step;
  }
  const auto parted = find_parted(store, before);
  if (!parted.ok()) return parted.status();
  contents.receipts = std::move(*receipts);
  for (auto& [name, step] : before) {
    // It may be neither skipped nor run again. Receipts without a name have that effect.
    if (parted->contains(name)) {
      add_receipts_of(name, step.wrote, contents.receipts);
    } else {
      contents.steps[name] = {std::move(step.wrote), step.is_idle};
    }
  }
  return {};
}

Status give_receipts(StoreConnection& store, const store::Placed& array, store::ReceiptKeys keys) {
  const auto add = [&](const Done<>& done) {
    store::add_receipts(store.client().cluster(), array, std::move(keys), done);
  };
  return store.connection().await(add).status();
}

Status restore_receipts(StoreConnection& store, const backup::Contents& contents,
                        const Restored& restored) {
  // Backups by earlier releases may lack some.
  blocks::Receipts::Keys receipts = contents.receipts;
  for (const auto& [name, step] : contents.steps)
    if (!step.is_idle && !blocks::mark_in(step.wrote)) add_receipts_of(name, step.wrote, receipts);
  for (auto& keys : receipts) {
    if (!restored.contains(keys.first)) continue;
    const auto array = store::Placed::of(restored.at(keys.first), store.map());
    if (Status added = give_receipts(store, array, std::move(keys.second)); !added.ok())
      return added;
  }
  return {};
}

Result<std::set<std::string>> names_of_other_jobs(StoreConnection& store,
                                                  const backup::Contents& contents,
                                                  const Arrays& chosen) {
  const Result<StepRecords> present = list_records(store, {});
  if (!present.ok()) return present.status();
  return contest_for(*present, contents, chosen).lost;
}

Status restore_steps(StoreConnection& store, const backup::Contents& contents, const Arrays& arrays,
                     const Restored& restored, ArrayId gone,
                     const std::vector<std::string>& selected) {
  constexpr std::size_t kBytesInRequest = std::size_t{256} << 10;
  blocks::Spread spread;
  std::map<ArrayId, ArrayId> originals;
  for (const auto& [old, array] : restored) {
    spread[array.id] = store::Placed::of(array, store.map()).group_numbers();
    originals[array.id] = old;
  }
  const auto spread_of = [&](const std::string& name, const blocks::Written& wrote) {
    blocks::Spread own;
    for (const auto& [array, then] : wrote) {
      if (!spread.contains(array)) continue;
      own[array] =
          is_overwritten(contents, name, originals.at(array)) ? RangeSet{} : spread.at(array);
    }
    return own;
  };
  const Result<StepRecords> present = list_records(store, {});
  if (!present.ok()) return present.status();
  blocks::SavedNames chosen = steps_for(contents, restored, gone, selected.empty());
  const Contest contest = contest_for(*present, contents, arrays);
  std::size_t left_out = 0;
  for (const std::string& name : contest.lost) left_out += chosen.erase(name);
  if (left_out > 0)
    fmt::print("Left out the names of {} steps, as another job now uses some of them.\n", left_out);
  for (auto& [name, step] : chosen) {
    if (present->contains(name)) keep_open_arrays(present->at(name), step);
    if (contest.open.contains(name)) step = only_for(std::move(step.wrote), gone);
  }
  if (!selected.empty()) {
    if (Status status =
            free_later_names(store, *present, {contents, arrays, selected}, gone, chosen);
        !status.ok())
      return status;
  }
  std::map<GroupId, blocks::SavedNames> by_home;
  for (auto& [name, step] : chosen)
    by_home[store::home_of(store.map(), blocks::plain_name(name))][name] = std::move(step);
  while (!by_home.empty()) {
    std::vector<blocks::RestoreNames> requests;
    for (auto& [home, steps] : by_home) {
      blocks::RestoreNames& request = requests.emplace_back(blocks::RestoreNames{home});
      request.terms.supersedes = true;
      for (std::size_t bytes = 0; !steps.empty() && bytes < kBytesInRequest;) {
        bytes += size_of(wire::encode(*steps.begin()));
        blocks::Spread own = spread_of(steps.begin()->first, steps.begin()->second.wrote);
        const auto differs = [&all = request.terms.spread](const auto& item) {
          return all.contains(item.first) && all.at(item.first).empty() != item.second.empty();
        };
        if (std::ranges::any_of(own, differs)) break;
        request.terms.spread.merge(own);
        request.names.insert(steps.extract(steps.begin()));
      }
    }
    std::erase_if(by_home, [](const auto& item) { return item.second.empty(); });
    if (const auto sent = ask_groups(store, requests); !sent.ok()) return sent.status();
  }
  return {};
}

}  // namespace tarn::cli
