// One try of an operation, as the launches that it takes.
#pragma once

#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

worker::Outcome run_operation(WorkerGroup& workers, const Operation& operation, std::uint32_t step);

}  // namespace tarn::loops
