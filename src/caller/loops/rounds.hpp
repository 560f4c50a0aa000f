// The rounds of messages that take one launch to its end.
#pragma once

#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

worker::Outcome run_rounds(WorkerGroup& workers, worker::StartLaunch message);
// For a convoy, and gives each member's outcome. Once one has failed, those that have not ended are
// cut short.
std::vector<worker::Outcome> run_rounds(WorkerGroup& workers,
                                        std::vector<worker::StartLaunch> messages);

}  // namespace tarn::loops
