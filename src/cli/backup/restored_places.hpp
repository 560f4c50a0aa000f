// Which named steps a restore of some arrays brings back, and which it undoes. It does no I/O.
// docs/internals/named-steps.md has the rules.
#pragma once

#include "cli/backup/choosing.hpp"
#include "cli/backup/steps.hpp"
#include "store/client/steps.hpp"

namespace tarn::cli {

using Jobs = store::ReceiptKeys;  // By their badges.

// The arrays and jobs that a restore takes back to the backup's instant.
class RestoredPlaces {
 public:
  RestoredPlaces(const backup::Contents& contents, const Arrays& chosen,
                 const std::vector<std::string>& selected);

  // The backup's marks of the steps whose results are all restored, or had left such
  // places, by step. A job needs them to resume.
  std::map<std::string, catalog::ArrayInfo> marks_of_restored_steps(
      const std::set<std::string>& left_out = {}) const;
  // Whether the array had it at the backup's instant.
  bool had_receipt(ArrayId array, blocks::ReceiptKey key) const;
  bool backup_holds(const std::string& step) const;
  // At the backup's instant, an earlier restore may have undone it.
  bool was_in_doubt(const std::string& step) const;
  bool has_array_named(const std::string& name) const { return names_.contains(name); }
  bool has_prefixes() const { return !prefixes_.empty(); }
  bool is_under_prefix(const std::string& name) const;
  // Those that a restored array belongs to.
  const Jobs& jobs() const { return jobs_; }
  // Those that had themselves renamed a step's result which is restored.
  const Jobs& renaming_jobs() const { return renaming_; }

 private:
  const backup::Contents& contents_;
  std::map<ArrayId, const catalog::ArrayInfo*> saved_;
  std::set<ArrayId> restored_;
  std::set<std::string> names_;
  Jobs jobs_;
  Jobs renaming_;
  Jobs resumed_;  // Whatever they had made of their vanished results is restored.
  std::vector<std::string> prefixes_;
};

// The cluster's steps from after the backup.
class LaterSteps {
 public:
  enum class Fate : std::uint8_t { kKept, kUndone, kUnknown };

  // `names` are those of the steps' arrays.
  LaterSteps(const RestoredPlaces& places, const StepRecords& steps, catalog::NamesOf::Reply names,
             const Arrays& present, blocks::Receipts::Keys receipts);

  // Of a Python step. It is one of the restored arrays' owners' if it `may_be_related`.
  Fate fate_of(const std::string& name, const blocks::Written& wrote, bool may_be_related) const;
  // Whether it is later, and all its results have left places that are restored.
  bool has_cleared(const std::string& name, const blocks::Written& wrote) const;

 private:
  bool has_result_in_place(const blocks::Written& wrote) const;
  bool is_later_and_away(const std::string& name, const blocks::Written& wrote) const;
  bool was_under_prefix(const blocks::Written& wrote) const;

  const RestoredPlaces& places_;
  const catalog::NamesOf::Reply names_;
  const blocks::Receipts::Keys receipts_;
  // The jobs that keep an array in place which the restore doesn't replace: one that they changed
  // outside their steps, a step's result, and a later step's.
  Jobs with_traces_;
  Jobs with_results_;
  Jobs with_later_results_;
};

}  // namespace tarn::cli
