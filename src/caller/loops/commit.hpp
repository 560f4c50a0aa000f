// One try at saving a step: its homes upload its writes, and the store commits them.
#pragma once

#include "caller/loops/basis.hpp"
#include "caller/loops/step.hpp"
#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

// `after` is above the step's launches. If it has written anything, it notes its transaction first.
worker::Outcome commit(Program& program, WorkerGroup& worker_group, const Basis& basis,
                       const Step& step, std::uint32_t after,
                       absl::FunctionRef<void(const CallId&)> note_transaction);

}  // namespace tarn::loops
