// Which of a backup's ledgers a restore brings. docs/internals/named-steps.md gives the rules.
#pragma once

#include "backup/format.hpp"
#include "cli/backup/actions.hpp"

namespace tarn::cli {

class JobChoice {
 public:
  explicit JobChoice(const backup::Contents& contents);

  // Finds the jobs that it names, in the backup or among the `present`. If it names no arrays, it
  // is given theirs.
  Status choose(const catalog::Jobs& present, Selection& selection);
  // `restored` are the arrays' new IDs, by their old.
  catalog::RestoredJobs for_arrays(const std::map<ArrayId, ArrayId>& restored,
                                   const Selection& selection) const;

 private:
  std::map<ArrayId, const catalog::ArrayInfo*> arrays_;
  catalog::JobRecords saved_;
  std::set<catalog::JobKey> named_;
};

}  // namespace tarn::cli
