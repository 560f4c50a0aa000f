// Which named steps a restore of some arrays brings back, and which it undoes. It does no I/O.
#pragma once

#include "cli/backup/choosing.hpp"
#include "cli/backup/steps.hpp"
#include "store/client/steps.hpp"

namespace tarn::cli {

// The arrays and jobs that a restore takes back to the backup's instant.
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
  // The same, if all its results have left places that are restored.
  bool has_cleared(const std::string& name, const blocks::Written& wrote,
                   const catalog::NamesOf::Reply& names) const;
  bool has_array_named(const std::string& name) const { return names_.contains(name); }

 private:
  bool includes(const std::string& step, const std::string& result) const;
  bool backup_holds(const std::string& step) const;

  const backup::Contents& contents_;
  std::map<ArrayId, const catalog::ArrayInfo*> saved_;
  std::set<ArrayId> restored_;
  std::set<std::string> names_;
  // Series of steps that the restored arrays hold, and of which no result is left out.
  std::set<std::string> series_;
  std::set<std::string> renaming_;  // Those whose results the job itself renames.
  std::vector<std::string> prefixes_;
};

}  // namespace tarn::cli
