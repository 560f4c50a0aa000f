#include "cli/backup/marks.hpp"

#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

std::string folder_with(const std::string& name) { return name.substr(0, name.rfind('/') + 1); }

}  // namespace

// A folder counts as restored if it is selected, or all that Python's steps had saved in it is.
RestoredPlaces::RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                               const std::vector<std::string>& selected)
    : contents_(contents) {
  for (const catalog::ArrayInfo& array : chosen) {
    restored_.insert(array.id);
    names_.insert(array.name);
  }
  for (const std::string& text : selected)
    if (catalog::Selection(text).is_prefix()) prefixes_.push_back(text);
  for (const catalog::ArrayInfo& array : contents.arrays) saved_[array.id] = &array;
  std::set<std::string> incomplete;
  for (const auto& [name, step] : contents.steps) {
    if (!blocks::mark_in(step.wrote)) continue;
    for (const auto& [array, then] : step.wrote) {
      if (then == blocks::kStepMark || !saved_.contains(array)) continue;
      const std::string& now = saved_.at(array)->name;
      (restored_.contains(array) ? folders_ : incomplete).insert(folder_with(now));
      if (restored_.contains(array) && now != then) drafts_.insert(then);
    }
  }
  for (const std::string& folder : incomplete) folders_.erase(folder);
}

bool RestoredPlaces::includes(const std::string& name) const {
  return names_.contains(name) || folders_.contains(folder_with(name)) ||
         std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
           return catalog::Selection(prefix).includes(name, false);
         });
}

bool RestoredPlaces::backup_holds(const std::string& step) const {
  if (!contents_.steps.contains(step)) return false;
  const std::optional<ArrayId> mark = blocks::mark_in(contents_.steps.at(step).wrote);
  return !mark || (saved_.contains(*mark) && !was_undone(*mark));
}

bool RestoredPlaces::was_undone(ArrayId mark) const {
  return contents_.receipts.contains(mark) &&
         contents_.receipts.at(mark).contains(blocks::Receipts::kUndone);
}

Arrays RestoredPlaces::marks_of_restored_steps(const std::set<std::string>& left_out) const {
  const auto is_restored = [&](const auto& item) {
    const auto& [array, then] = item;
    if (then == blocks::kStepMark || restored_.contains(array)) return true;
    if (!saved_.contains(array)) return includes(then) || drafts_.contains(then);
    return saved_.at(array)->name != then && includes(then);
  };
  Arrays marks;
  for (const auto& [name, step] : contents_.steps) {
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (mark && saved_.contains(*mark) && step.wrote.size() > 1 && !left_out.contains(name) &&
        std::ranges::all_of(step.wrote, is_restored))
      marks.push_back(*saved_.at(*mark));
  }
  return marks;
}

bool RestoredPlaces::undoes(const std::string& name, const blocks::Written& wrote,
                            const catalog::NamesOf::Reply& names) const {
  if (backup_holds(name)) return false;
  bool are_all_away = wrote.size() > 1;
  for (const auto& [array, then] : wrote) {
    if (then == blocks::kStepMark) continue;
    if (names_.contains(then)) return true;
    are_all_away &= includes(then) || drafts_.contains(then);
    if (!names.contains(array)) continue;
    are_all_away &= names.at(array).back() != then && !drafts_.contains(then);
    for (const std::string& former : names.at(array))
      if (names_.contains(former)) return true;
  }
  return are_all_away;
}

}  // namespace tarn::cli
