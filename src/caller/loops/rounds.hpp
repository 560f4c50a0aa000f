// The rounds of messages that take one launch to its end.
#pragma once

#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

worker::Outcome run_rounds(WorkerGroup& workers, worker::StartLaunch message);

}  // namespace tarn::loops
