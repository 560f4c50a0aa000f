// Spares the replays of a step that writes little: the caller keeps the blocks that it has written,
// and a replay puts them. So such a step ends even if all its workers keep dying together.
#pragma once

#include "caller/loops/step.hpp"
#include "caller/loops/worker_group.hpp"

namespace tarn::loops {

// The workspace holds the operations that wrote `effects`, and nothing later. Gives the puts that
// stand for them, unless fetching those is not worth `stake`, or they would hide another program's
// change to a block that the step has only written in part.
worker::Outcome take_checkpoint(WorkerGroup& workers, const worker::ArrayEffects& effects,
                                Duration stake, std::optional<Operation::Writes>& puts);

}  // namespace tarn::loops
