// What bodies have changed since a worker's variables were as in `before`.
#pragma once

#include "base/status.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"

namespace tarn::globals {

// The changed words, and the new heap blocks that they may lead to.
Result<Writes> collect_writes(const heap::Lock& lock, const Snapshot& before,
                              const Context& context, const std::vector<ExitCall>& exit_calls);

// A changed byte that is neither one of the guards nor in its variable, or 0.
Address first_change(const Snapshot& before, std::span<const void* const> guards);

}  // namespace tarn::globals
