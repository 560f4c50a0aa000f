// Works out what a restore is to make of a backup's contents, with no I/O.
#pragma once

#include "cli/backup/actions.hpp"

namespace tarn::cli {

using Arrays = std::vector<catalog::ArrayInfo>;

// The arrays that are selected, under their new names, and their coordinates, under names that
// `random` draws. They still have the backup's IDs.
Result<Arrays> choose_arrays(const Arrays& saved, const Selection& selection,
                             const std::function<std::uint64_t()>& random);

// Gives them layouts for the map's groups. Their blocks keep their shapes and numbers.
Status lay_out(Arrays& chosen, const Arrays& present, const catalog::ClusterMap& map);

// kNoSpace if they would take an owner beyond their quota.
Status check_quotas(const Arrays& chosen, const Arrays& present, const catalog::ClusterMap& map);

}  // namespace tarn::cli
