// Makes ledgers of the steps that releases up to 0.5.0 recorded in the data groups.
#pragma once

#include "store/blocks/backups.hpp"
#include "store/blocks/router.hpp"
#include "store/catalog/replica.hpp"

namespace tarn::catalog {

// `lost` are those of the steps that a loss may have harmed.
Jobs jobs_of_old_steps(const blocks::SavedNames& steps, const std::vector<const ArrayInfo*>& arrays,
                       const Past& past, const std::set<std::string>& lost = {});

// On the leader of a catalog whose ledgers are not ready: reads the groups' steps, and logs them.
// `replica` and `router` outlive the work.
void take_in_old_steps(Replica& replica, blocks::Router& router, const Task& then);

}  // namespace tarn::catalog
