#include "cli/backup/marks.hpp"

#include "store/catalog/hidden_names.hpp"

namespace tarn::cli {
namespace {

using Fate = LaterSteps::Fate;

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
    const bool is_saved = saved.contains(name) && saved.at(name).owner == mark.owner;
    is_same_history |= is_saved;
    if (!is_saved && owners.contains(mark.owner)) later.push_back(mark.id);
  }
  return is_same_history ? later : std::vector<ArrayId>{};
}

}  // namespace

Status note_missing_marks(StoreConnection& store, const backup::Contents& contents,
                          const Restored& restored, const Arrays& present) {
  std::map<std::string, store::ReceiptKeys> by_owner;
  for (const auto& [name, mark] : bare_marks_in(contents.arrays, contents.steps)) {
    const auto now = std::ranges::lower_bound(present, name, {}, &catalog::ArrayInfo::name);
    if (restored.contains(mark.id) ||
        (now != present.end() && now->name == name && now->owner == mark.owner))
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

Result<Arrays> marks_to_restore(StoreConnection& store, const backup::Contents& contents,
                                const Arrays& chosen, const std::vector<std::string>& selected,
                                const Arrays& present) {
  const auto left_out = names_of_other_jobs(store, contents, chosen);
  if (!left_out.ok()) return left_out.status();
  const Result<StepRecords> records = list_steps(store, {.arrays = present});
  if (!records.ok()) return records.status();
  std::map<std::string, std::string> owners;  // By name.
  std::set<std::optional<ArrayId>> here;
  for (const catalog::ArrayInfo& array : present) here.insert(array.id);
  for (const Arrays* arrays : {&present, &chosen})
    for (const catalog::ArrayInfo& array : *arrays) owners[array.name] = array.owner;
  Arrays marks;
  for (auto [step, mark] :
       RestoredPlaces(contents, chosen, selected).marks_of_restored_steps(*left_out)) {
    const std::string usual = mark.name;
    if ((records->contains(step) && here.contains(blocks::mark_in(records->at(step).wrote))) ||
        (owners.contains(usual) && owners.at(usual) == mark.owner))
      continue;
    for (int number = 2; !owners.emplace(mark.name, mark.owner).second; ++number)
      mark.name = fmt::format("{}~{}", usual, number);
    marks.push_back(std::move(mark));
  }
  return marks;
}

Status MarkReview::begin(const backup::Manifest& manifest, const Arrays& chosen,
                         const std::vector<std::string>& selected, const Arrays& present) {
  const Result<StepRecords> records = list_steps(store_, {.arrays = present});
  if (!records.ok()) return records.status();
  std::set<ArrayId> results;
  for (const auto& [name, step] : *records) {
    if (!blocks::mark_in(step.wrote)) continue;
    for (const auto& [array, then] : step.wrote) results.insert(array);
  }
  auto names = store_.ask<catalog::NamesOf::Reply>(&store::Client::names_of, results);
  if (!names.ok()) return names.status();
  Result<blocks::Receipts::Keys> receipts = blocks::Receipts::Keys{};
  if (!results.empty()) receipts = list_receipts(store_);
  if (!receipts.ok()) return receipts.status();
  std::set<ArrayId> noted;  // By an earlier restore, or after a loss.
  for (const auto& [array, keys] : *receipts)
    if (keys.lower_bound(blocks::Receipts::kAcceptedLoss) !=
        keys.upper_bound(blocks::Receipts::kBeingRestored))
      noted.insert(array);
  const RestoredPlaces places(manifest.contents, chosen, selected);
  const LaterSteps later(places, *records, std::move(*names), present, std::move(*receipts));
  const bool is_of_this_cluster = manifest.cluster == store_.file().id;
  std::set<std::string> owners;
  for (const catalog::ArrayInfo& array : chosen)
    if (is_of_this_cluster && !array.standing.is_tag) owners.insert(array.owner);
  std::set<ArrayId> related;
  for (const catalog::ArrayInfo& array : present)
    if (owners.contains(array.owner)) related.insert(array.id);

  std::map<ArrayId, Fate> fates;  // By mark.
  for (const ArrayId mark :
       later_bare_marks(manifest, is_of_this_cluster, chosen, present, *records))
    fates[mark] = Fate::kUndone;
  for (const auto& [name, step] : *records) {
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (!mark || step.gone.contains(*mark)) continue;
    if (const Fate fate = later.fate_of(name, step.wrote, related.contains(*mark));
        fate != Fate::kKept)
      fates[*mark] = fate;
  }
  for (const auto& [fate, text] : {std::pair(Fate::kUndone, "no longer count as saved"),
                                   {Fate::kUnknown, "may have been undone, and will throw"}}) {
    if (const auto count = std::ranges::count(fates, fate, &decltype(fates)::value_type::second))
      fmt::print("Python steps from after the backup that {}: {}.\n", text, count);
  }
  // An earlier restore may have undone these.
  for (const auto& [name, mark] : places.marks_of_restored_steps()) {
    const auto now =
        records->contains(name) ? blocks::mark_in(records->at(name).wrote) : std::nullopt;
    if (now && !places.had_receipt(mark.id, blocks::Receipts::kUndone) &&
        !places.had_receipt(mark.id, blocks::Receipts::kPerhapsUndone))
      fates.try_emplace(*now, Fate::kKept);
  }
  for (const catalog::ArrayInfo& array : present) {
    if (!fates.contains(array.id) ||
        (fates.at(array.id) == Fate::kKept && !noted.contains(array.id)))
      continue;
    marks_.emplace_back(store::Placed::of(array, store_.map()), fates.at(array.id));
    Status status = give_receipts(store_, marks_.back().first, {blocks::Receipts::kBeingRestored});
    if (!status.ok() && status.code != Code::kNotFound) return status;
  }
  return {};
}

Status MarkReview::end(bool are_arrays_restored) {
  for (const auto& [mark, fate] : marks_) {
    const bool is_cleared = are_arrays_restored && fate == Fate::kKept;
    const blocks::ReceiptKey note =
        fate == Fate::kUndone ? blocks::Receipts::kUndone : blocks::Receipts::kPerhapsUndone;
    Status status =
        are_arrays_restored && !is_cleared ? give_receipts(store_, mark, {note}) : Status{};
    const auto resume = [&, &mark = mark](const Done<>& done) {
      store::resume_steps(store_.client().cluster(), mark, done, !is_cleared);
    };
    if (status.ok()) status = store_.connection().await(resume).status();
    if (!status.ok() && status.code != Code::kNotFound) return status;
  }
  return {};
}

}  // namespace tarn::cli
