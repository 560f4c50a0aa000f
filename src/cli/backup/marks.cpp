#include "cli/backup/marks.hpp"

#include "cli/backup/restored_places.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::cli {
namespace {

// Those that are in no step's record, by name. Releases before format 6 saved only these.
template <class Records>
std::map<std::string, catalog::ArrayInfo> bare_marks_in(const Arrays& arrays,
                                                        const Records& steps) {
  std::set<ArrayId> recorded;
  for (const auto& [name, step] : steps)
    for (const auto& [array, then] : step.wrote) recorded.insert(array);
  std::map<std::string, catalog::ArrayInfo> bare;
  for (const catalog::ArrayInfo& array : arrays)
    if (store::may_be_mark(array) && !recorded.contains(array.id)) bare[array.name] = array;
  return bare;
}

Status set_undone(StoreConnection& store, const catalog::ArrayInfo& mark, bool is_undone) {
  const auto placed = store::Placed::of(mark, store.map());
  const auto clear = [&](const Done<>& done) {
    store::resume_steps(store.client().cluster(), placed, done);
  };
  const Status status = is_undone ? give_receipts(store, placed, {blocks::Receipts::kUndone})
                                  : store.connection().await(clear).status();
  return status.code == Code::kNotFound ? Status{} : status;
}

// Nothing shows what their steps wrote, so any that the backup lacks may have been undone.
std::vector<ArrayId> later_bare_marks(const backup::Manifest& manifest, bool is_of_this_cluster,
                                      const Arrays& chosen, const Arrays& present,
                                      const StepRecords& records) {
  const auto saved = bare_marks_in(manifest.contents.arrays, manifest.contents.steps);
  std::set<std::string> owners;
  for (const catalog::ArrayInfo& array : chosen)
    if (!array.standing.is_tag && !catalog::is_coordinates(array.name)) owners.insert(array.owner);
  std::vector<ArrayId> later;
  bool is_same_history = is_of_this_cluster;
  for (const auto& [name, mark] : bare_marks_in(present, records)) {
    is_same_history |= saved.contains(name);
    if (!saved.contains(name) && owners.contains(mark.owner)) later.push_back(mark.id);
  }
  return is_same_history ? later : std::vector<ArrayId>{};
}

}  // namespace

Status note_missing_marks(StoreConnection& store, const backup::Contents& contents,
                          const Restored& restored, const Arrays& present) {
  std::map<std::string, store::ReceiptKeys> by_owner;
  for (const auto& [name, mark] : bare_marks_in(contents.arrays, contents.steps)) {
    if (restored.contains(mark.id) ||
        std::ranges::binary_search(present, name, {}, &catalog::ArrayInfo::name))
      continue;
    const std::string step = std::string(blocks::kPythonsPrefix) + name.substr(name.find('/') + 1);
    if (const auto key = blocks::Receipts::key_of(blocks::private_name(step, mark.owner)))
      by_owner[mark.owner].insert(*key);
  }
  for (const catalog::ArrayInfo& array : contents.arrays) {
    if (!restored.contains(array.id) || store::may_be_mark(array)) continue;
    const auto placed = store::Placed::of(restored.at(array.id), store.map()).in_one_group();
    if (Status added = give_receipts(store, placed, by_owner[array.owner]); !added.ok())
      return added;
  }
  return {};
}

Status undo_later_steps(StoreConnection& store, const backup::Manifest& manifest,
                        const Arrays& chosen, const std::vector<std::string>& selected,
                        const Arrays& present) {
  const Result<StepRecords> records = list_steps(store, {.arrays = present});
  if (!records.ok()) return records.status();
  std::set<ArrayId> results;
  for (const auto& [name, step] : *records) {
    if (!blocks::mark_in(step.wrote)) continue;
    for (const auto& [array, then] : step.wrote) results.insert(array);
  }
  const auto names = store.ask<catalog::NamesOf::Reply>(&store::Client::names_of, results);
  if (!names.ok()) return names.status();
  const RestoredPlaces places(manifest.contents, chosen, selected);
  const auto bare =
      later_bare_marks(manifest, manifest.cluster == store.file().id, chosen, present, *records);
  std::set<ArrayId> undone(bare.begin(), bare.end());
  for (const auto& [name, step] : *records) {
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (mark && places.undoes(name, step.wrote, *names)) undone.insert(*mark);
  }
  if (!undone.empty())
    fmt::print("Python steps from after the backup that no longer count as saved: {}.\n",
               undone.size());
  std::set<std::pair<std::string, std::string>> back;  // An earlier restore may have undone them.
  for (const catalog::ArrayInfo& mark : places.marks_of_restored_steps())
    if (!places.was_undone(mark.id)) back.emplace(mark.name, mark.owner);
  for (const catalog::ArrayInfo& array : present) {
    if (!undone.contains(array.id) && !back.contains({array.name, array.owner})) continue;
    if (Status set = set_undone(store, array, undone.contains(array.id)); !set.ok()) return set;
  }
  return {};
}

}  // namespace tarn::cli
