// One try at saving a step: its homes upload its writes, and the store commits them.
#pragma once

#include "caller/loops/basis.hpp"
#include "caller/loops/step.hpp"
#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

// `after` is above the step's launches. Sets `committed` if it has written anything.
worker::Outcome commit(Program& program, WorkerGroup& worker_group, const Basis& basis,
                       const Step& step, std::uint32_t after, CallId& committed);

}  // namespace tarn::loops
