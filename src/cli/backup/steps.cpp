#include "cli/backup/steps.hpp"

#include "store/catalog/numbering.hpp"
#include "store/catalog/selection.hpp"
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
    for (const auto& [array, then] : old.wrote) {
      if (restored.contains(array)) {
        step.wrote[restored.at(array).id] = then;
      } else if (then != blocks::kStepMark) {
        // A name that was free at the backup's instant may have gone to a later step's array.
        if (std::string& known = step.wrote[gone]; known.empty() && listed.contains(array))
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

// For each restored array, what it was in the backup.
using Originals = std::map<ArrayId, const catalog::ArrayInfo*>;

// Whether the name now belongs to a step whose arrays the restored ones don't stand in for.
bool is_another_jobs(const blocks::NameRecord& now, const blocks::SavedName& saved,
                     const Originals& originals) {
  if (now.is_idle || saved.is_idle) return false;
  bool has_results = false;
  for (const auto& [array, then] : now.wrote) {
    if (then == blocks::kStepMark) continue;
    has_results |= !now.gone.contains(array);
    for (const auto& item : saved.wrote) {
      const auto old = originals.find(item.first);
      if (old != originals.end() && (old->second->name == then || old->second->id == array))
        return false;
    }
  }
  return has_results;
}

// A job that has taken some of an array's names would skip those that it has yet to reach.
void leave_names_to_other_jobs(const StepRecords& present, const Originals& originals, ArrayId gone,
                               blocks::SavedNames& steps) {
  std::set<ArrayId> arrays;
  for (const auto& [name, step] : steps) {
    if (!present.contains(name) || !is_another_jobs(present.at(name), step, originals)) continue;
    for (const auto& [array, then] : step.wrote)
      if (array != gone && then != blocks::kStepMark && arrays.insert(array).second)
        fmt::print("Another job uses the names of the steps that wrote {}, and keeps them.\n",
                   then);
  }
  std::erase_if(steps, [&](const auto& step) {
    return std::ranges::any_of(step.second.wrote,
                               [&](const auto& item) { return arrays.contains(item.first); });
  });
}

// Whether the restore is of all that the backup has in this array's folder.
bool is_folder_restored(const std::string& name, const backup::Contents& contents,
                        const Restored& restored, const std::vector<std::string>& selected) {
  for (const std::string& text : selected)
    if (catalog::Selection(text).is_prefix() && catalog::Selection(text).includes(name, false))
      return true;
  const std::string folder = name.substr(0, name.rfind('/') + 1);
  bool has_any = false;
  for (const catalog::ArrayInfo& array : contents.arrays) {
    if (folder.empty() || !array.name.starts_with(folder) || array.standing.is_tag) continue;
    if (!restored.contains(array.id)) return false;
    has_any = true;
  }
  return has_any;
}

// Python's steps from after the backup must run again, if all that they saved was in restored
// folders, and has been removed or renamed. No restored array need have the name of any of that.
Status remove_later_marks(StoreConnection& store, const StepRecords& present,
                          const backup::Contents& contents, const Restored& restored,
                          const std::vector<std::string>& selected) {
  std::vector<const blocks::Written*> later;
  std::set<ArrayId> arrays;
  for (const auto& [name, step] : present) {
    if (!blocks::mark_in(step.wrote) || step.wrote.size() == 1 || contents.steps.contains(name))
      continue;
    later.push_back(&step.wrote);
    for (const auto& item : step.wrote) arrays.insert(item.first);
  }
  const auto named = store.ask<catalog::NamesOf::Reply>(&store::Client::names_of, arrays);
  if (!named.ok()) return named.status();
  const auto is_undone = [&](const auto& item) {
    const bool is_in_place =
        named->contains(item.first) && named->at(item.first).back() == item.second;
    return item.second == blocks::kStepMark ||
           (!is_in_place && is_folder_restored(item.second, contents, restored, selected));
  };
  for (const blocks::Written* wrote : later) {
    const auto mark = named->find(blocks::mark_in(*wrote).value_or(ArrayId{}));
    if (mark == named->end() || !std::ranges::all_of(*wrote, is_undone)) continue;
    const auto removed = store.ask<bool>(&store::Client::remove, mark->second.back());
    if (!removed.ok()) return removed.status();
  }
  return {};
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

Status restore_receipts(StoreConnection& store, const backup::Contents& contents,
                        const Restored& restored) {
  // Backups by earlier releases may lack some.
  blocks::Receipts::Keys receipts = contents.receipts;
  for (const auto& [name, step] : contents.steps)
    if (!step.is_idle) add_receipts_of(name, step.wrote, receipts);
  for (auto& keys : receipts) {
    if (!restored.contains(keys.first)) continue;
    const auto array = store::Placed::of(restored.at(keys.first), store.map());
    const auto added = store.connection().await([&](const Done<>& done) {
      store::add_receipts(store.client().cluster(), array, std::move(keys.second), done);
    });
    if (!added.ok()) return added.status();
  }
  return {};
}

Status restore_steps(StoreConnection& store, const backup::Contents& contents,
                     const Restored& restored, ArrayId gone,
                     const std::vector<std::string>& selected) {
  constexpr std::size_t kBytesInRequest = std::size_t{256} << 10;
  blocks::Spread spread;
  for (const auto& [old, array] : restored)
    spread[array.id] = store::Placed::of(array, store.map()).group_numbers();
  const Result<StepRecords> present = list_records(store, {});
  if (!present.ok()) return present.status();
  blocks::SavedNames chosen = steps_for(contents, restored, gone, selected.empty());
  if (Status removed = remove_later_marks(store, *present, contents, restored, selected);
      !removed.ok())
    return removed;
  Originals originals;
  for (const catalog::ArrayInfo& array : contents.arrays)
    if (restored.contains(array.id)) originals[restored.at(array.id).id] = &array;
  leave_names_to_other_jobs(*present, originals, gone, chosen);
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
        for (const auto& [array, then] : steps.begin()->second.wrote)
          if (array != gone) request.terms.spread[array] = spread.at(array);
        request.names.insert(steps.extract(steps.begin()));
      }
    }
    std::erase_if(by_home, [](const auto& item) { return item.second.empty(); });
    if (const auto sent = ask_groups(store, requests); !sent.ok()) return sent.status();
  }
  return {};
}

}  // namespace tarn::cli
