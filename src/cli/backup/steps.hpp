// How named steps get into a backup, and out of it again.
#pragma once

#include "backup/format.hpp"
#include "cli/backup/choosing.hpp"
#include "cli/store_connection.hpp"
#include "store/client/steps.hpp"

namespace tarn::cli {

using StepRecords = std::map<std::string, blocks::NameRecord>;  // By blocks::private_name().

// The saved steps. `contents` must have the arrays that the catalog has just listed.
Result<StepRecords> list_steps(StoreConnection& store, const backup::Contents& contents);

// Those that all arrays have now.
Result<blocks::Receipts::Keys> list_receipts(StoreConnection& store);

// Adds the steps that the snapshot holds, and the receipts. `before` were listed before it.
// kConflict if a step that wrote nothing was saved about then, unless `may_omit_idle`.
Status add_steps_in(StoreConnection& store, const store::Snapshot& snapshot, StepRecords before,
                    bool may_omit_idle, backup::Contents& contents);

// The pending arrays of a restore, by their IDs in the backup.
using Restored = std::map<ArrayId, catalog::ArrayInfo>;

Status give_receipts(StoreConnection& store, const store::Placed& array, store::ReceiptKeys keys);
// Blocks are spread anew, so each of an array's groups gets all its receipts.
Status restore_receipts(StoreConnection& store, const backup::Contents& contents,
                        const Restored& restored);

// The backup's steps that a restore of these arrays must leave out.
Result<std::set<std::string>> names_of_other_jobs(StoreConnection& store,
                                                  const backup::Contents& contents,
                                                  const Arrays& chosen);

// Gives the arrays their steps' names, which lapse again if they go. `gone` is an array that has
// been removed, and stands for all others that those steps wrote. With nothing `selected`, it also
// restores the names that have no array left.
Status restore_steps(StoreConnection& store, const backup::Contents& contents, const Arrays& arrays,
                     const Restored& restored, ArrayId gone,
                     const std::vector<std::string>& selected);

}  // namespace tarn::cli
