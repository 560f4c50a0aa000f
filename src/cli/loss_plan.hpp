// Works out from which replicas each group goes on when a loss is accepted.
#pragma once

#include "cli/survey.hpp"

namespace tarn::cli {

// Fails if a silent node may hold more than those that answer.
Result<server::ForceRecovery> plan_loss(const Survey& survey);

// After a rollback, the operator keeps what a returned node has by emptying the rolled-back ones.
// Gives the replicas that their history has left on other nodes, which must go before plan_loss().
// Fails with kBusy while that history could still resume.
Result<std::map<NodeId, std::vector<GroupId>>> plan_overruling(const Survey& survey);

}  // namespace tarn::cli
