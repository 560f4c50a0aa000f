// What a restore means for the marks of Python's steps. It does no I/O.
#pragma once

#include "cli/backup/choosing.hpp"
#include "cli/backup/steps.hpp"
#include "store/client/steps.hpp"

namespace tarn::cli {

// The names that a restore takes back to the backup's instant.
class RestoredPlaces {
 public:
  RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                 const std::vector<std::string>& selected);

  // The backup's marks of the steps whose results are all restored, or had left such
  // places. A job needs them to resume.
  Arrays marks_of_restored_steps(const std::set<std::string>& left_out = {}) const;
  // By an earlier restore, at the backup's instant.
  bool was_undone(ArrayId mark) const;
  // Whether this step came after the backup, and must run again unless its results come back.
  // `names` are those of its arrays.
  bool undoes(const std::string& name, const blocks::Written& wrote,
              const catalog::NamesOf::Reply& names) const;

 private:
  bool includes(const std::string& name) const;
  bool backup_holds(const std::string& step) const;

  const backup::Contents& contents_;
  std::map<ArrayId, const catalog::ArrayInfo*> saved_;
  std::set<ArrayId> restored_;
  std::set<std::string> names_;
  std::set<std::string> drafts_;   // Restored results were saved under these, and then renamed.
  std::set<std::string> folders_;  // Without those within them.
  std::vector<std::string> prefixes_;
};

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

}  // namespace tarn::cli
