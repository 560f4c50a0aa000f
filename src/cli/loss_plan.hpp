// Works out from which replicas each group goes on when a loss is accepted.
#pragma once

#include "cli/survey.hpp"

namespace tarn::cli {

// Fails if a silent node may hold more than those that answer.
Result<server::ForceRecovery> plan_loss(const Survey& survey);

}  // namespace tarn::cli
