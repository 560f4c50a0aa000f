// Loops that have thrown OutcomeUnknown. The program gets what their bodies did to its variables
// when it learns that they were saved.
#pragma once

#include <functional>

#include "base/status.hpp"
#include "tarn/error.hpp"

namespace tarn::library {

void keep_until_settled(const CallName& id, std::function<Status()> finish);
// Does nothing for any other call, or a second time.
Status finish_settled(const CallName& id, bool was_applied);

}  // namespace tarn::library
