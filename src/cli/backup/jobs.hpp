// Which of a backup's ledgers a restore brings. docs/internals/named-steps.md gives the rules.
#pragma once

#include "backup/format.hpp"
#include "cli/backup/actions.hpp"

namespace tarn::cli {

class JobChoice {
 public:
  JobChoice(const backup::Contents& contents, std::uint32_t format);

  // Finds the jobs that it names, in the backup or among the `present`, and adds their arrays to
  // it. `taken` are the names that the cluster's arrays have.
  Status choose(const catalog::Jobs& present, const std::set<std::string>& taken,
                Selection& selection);
  // `restored` are the arrays' new IDs, by their old.
  catalog::RestoredJobs for_arrays(const std::map<ArrayId, ArrayId>& restored,
                                   const Selection& selection) const;

 private:
  // The names of the backup's arrays that the job has written, before the backup or since.
  std::set<std::string> arrays_of(const catalog::JobKey& key, const catalog::Jobs& present,
                                  const std::set<std::string>& taken) const;
  Status narrow(std::set<catalog::JobKey>& keys, const std::string& name,
                const catalog::Jobs& present, const Selection& selection) const;

  std::map<ArrayId, const catalog::ArrayInfo*> arrays_;
  std::map<std::string, const catalog::ArrayInfo*> by_name_;
  catalog::JobRecords saved_;
  std::set<catalog::JobKey> named_;
};

}  // namespace tarn::cli
