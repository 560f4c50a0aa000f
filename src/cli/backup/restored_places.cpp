#include "cli/backup/restored_places.hpp"

#include <absl/strings/ascii.h>

#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

// The same for a user's steps whose names differ only in their digits.
std::string series_of(const std::string& step) {
  std::string plain = blocks::plain_name(step);
  const std::string user = step.substr(0, step.size() - plain.size());
  std::erase_if(plain, absl::ascii_isdigit);
  return user + plain;
}

}  // namespace

RestoredPlaces::RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                               const std::vector<std::string>& selected)
    : contents_(contents) {
  store::ReceiptKeys held;
  for (const catalog::ArrayInfo& array : chosen) {
    if (array.standing.is_tag || store::may_be_mark(array)) continue;
    restored_.insert(array.id);
    names_.insert(array.name);
    if (contents.receipts.contains(array.id))
      held.merge(store::ReceiptKeys(contents.receipts.at(array.id)));
  }
  for (const std::string& text : selected)
    if (catalog::Selection(text).is_prefix()) prefixes_.push_back(text);
  for (const catalog::ArrayInfo& array : contents.arrays) saved_[array.id] = &array;
  std::set<std::string> incomplete;
  for (const auto& [name, step] : contents.steps) {
    if (step.is_idle || !backup_holds(name)) continue;
    const std::string series = series_of(name);
    if (const auto key = blocks::Receipts::key_of(name); key && held.contains(*key))
      series_.insert(series);
    for (const auto& [array, then] : step.wrote) {
      if (then == blocks::kStepMark || !saved_.contains(array)) continue;
      const bool is_renamed = saved_.at(array)->name != then;
      if (restored_.contains(array)) series_.insert(series);
      if (restored_.contains(array) && is_renamed) renaming_.insert(series);
      if (!restored_.contains(array) && !is_renamed) incomplete.insert(series);
    }
  }
  for (const std::string& series : incomplete) series_.erase(series);
}

bool RestoredPlaces::includes(const std::string& step, const std::string& result) const {
  return names_.contains(result) || series_.contains(series_of(step)) ||
         std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
           return catalog::Selection(prefix).includes(result, false);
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
  Arrays marks;
  for (const auto& [name, step] : contents_.steps) {
    const auto is_restored = [&, &name = name](const auto& item) {
      const auto& [array, then] = item;
      if (then == blocks::kStepMark || restored_.contains(array)) return true;
      return (!saved_.contains(array) || saved_.at(array)->name != then) && includes(name, then);
    };
    const std::optional<ArrayId> mark = blocks::mark_in(step.wrote);
    if (mark && saved_.contains(*mark) && step.wrote.size() > 1 && !left_out.contains(name) &&
        std::ranges::all_of(step.wrote, is_restored))
      marks.push_back(*saved_.at(*mark));
  }
  return marks;
}

bool RestoredPlaces::has_cleared(const std::string& name, const blocks::Written& wrote,
                                 const catalog::NamesOf::Reply& names) const {
  const auto is_away = [&](const auto& item) {
    const auto& [array, then] = item;
    if (then == blocks::kStepMark) return wrote.size() > 1;
    return includes(name, then) &&
           (!names.contains(array) ||
            (names.at(array).back() != then && !renaming_.contains(series_of(name))));
  };
  return !backup_holds(name) && std::ranges::all_of(wrote, is_away);
}

bool RestoredPlaces::undoes(const std::string& name, const blocks::Written& wrote,
                            const catalog::NamesOf::Reply& names) const {
  const auto is_taken = [&](const std::string& one) { return has_array_named(one); };
  const auto is_displaced = [&](const auto& item) {
    return is_taken(item.second) ||
           (names.contains(item.first) && std::ranges::any_of(names.at(item.first), is_taken));
  };
  return has_cleared(name, wrote, names) ||
         (!backup_holds(name) && std::ranges::any_of(wrote, is_displaced));
}

}  // namespace tarn::cli
