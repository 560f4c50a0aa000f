#include "cli/backup/marks.hpp"

#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

std::string folder_with(const std::string& name) { return name.substr(0, name.rfind('/') + 1); }

}  // namespace

// A folder counts as restored if all its arrays are, or all that Python's steps had saved in it.
RestoredPlaces::RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                               const std::vector<std::string>& selected)
    : contents_(contents) {
  for (const catalog::ArrayInfo& array : chosen) {
    restored_.insert(array.id);
    names_.insert(array.name);
  }
  for (const std::string& text : selected)
    if (catalog::Selection(text).is_prefix()) prefixes_.push_back(text);
  std::set<ArrayId> results;
  for (const auto& [name, step] : contents.steps) {
    if (!blocks::mark_in(step.wrote)) continue;
    for (const auto& [array, then] : step.wrote) results.insert(array);
  }
  std::set<std::string> incomplete{""};  // Unrelated jobs share the top.
  std::set<std::string> lacking_results;
  for (const catalog::ArrayInfo& array : contents.arrays) {
    saved_[array.id] = &array;
    if (array.standing.is_tag || restored_.contains(array.id)) continue;
    incomplete.insert(folder_with(array.name));
    if (results.contains(array.id)) lacking_results.insert(folder_with(array.name));
  }
  for (const catalog::ArrayInfo& array : chosen) {
    const auto& unfit = results.contains(array.id) ? lacking_results : incomplete;
    if (!array.standing.is_tag && !unfit.contains(folder_with(array.name)))
      folders_.insert(folder_with(array.name));
  }
}

bool RestoredPlaces::includes(const std::string& name) const {
  return names_.contains(name) || folders_.contains(folder_with(name)) ||
         std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
           return catalog::Selection(prefix).includes(name, false);
         });
}

Arrays RestoredPlaces::marks_of_restored_steps() const {
  const auto is_restored = [&](const auto& item) {
    const auto& [array, then] = item;
    return then == blocks::kStepMark || restored_.contains(array) ||
           (!saved_.contains(array) && includes(then));
  };
  Arrays marks;
  for (const auto& [name, step] : contents_.steps) {
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (mark && saved_.contains(*mark) && step.wrote.size() > 1 &&
        std::ranges::all_of(step.wrote, is_restored))
      marks.push_back(*saved_.at(*mark));
  }
  return marks;
}

bool RestoredPlaces::undoes(const std::string& name, const blocks::Written& wrote,
                            const catalog::NamesOf::Reply& names) const {
  if (contents_.steps.contains(name)) return false;
  bool are_all_away = wrote.size() > 1;
  for (const auto& [array, then] : wrote) {
    if (then == blocks::kStepMark) continue;
    if (names_.contains(then)) return true;
    are_all_away &= includes(then);
    if (!names.contains(array)) continue;
    are_all_away &= names.at(array).back() != then;
    for (const std::string& former : names.at(array))
      if (names_.contains(former)) return true;
  }
  return are_all_away;
}

}  // namespace tarn::cli
