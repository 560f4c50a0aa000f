// Takes one pass through its lots: it sends the board's orders, and gives it the answers.
#pragma once

#include "caller/loops/lot_work.hpp"
#include "caller/loops/worker_group.hpp"
#include "worker/protocol/lots.hpp"

namespace tarn::loops {

struct DealtPass {
  worker::Outcome outcome;  // Only its parts, and a fault if the pass is unfinished.
  bool is_unfit = false;    // As in worker::Receipt.
  // The first loss of one of the workspace's own workers, which the pass itself may have survived.
  worker::Outcome loss;
  // The blocks that each worker finished, of those that were there from the start to the end.
  std::map<NodeId, double> work;
};

// Runs what is left of `work.pass` on those nodes. `run.joining` is raised past all that are used.
DealtPass deal_lots(WorkerGroup& workers, worker::LotPassRef& run, const worker::LotPass& pass,
                    const std::set<NodeId>& nodes, LotWork& work);

}  // namespace tarn::loops
