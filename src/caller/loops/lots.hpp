// Runs a long stencil or dense loop in lots, and has the homes adopt what those wrote.
#pragma once

#include "caller/loops/worker_group.hpp"
#include "worker/protocol/lots.hpp"

namespace tarn::loops {

class LoopInLots {
 public:
  // `loop` is the operation's, as it would be launched on `runners`.
  LoopInLots(WorkerGroup& workers, const Operation& operation, const worker::LaunchedLoop& loop,
             const std::set<NodeId>& runners, std::uint32_t step, bool serial);

  bool is_chosen() const { return choice_.has_value(); }
  // It would be, in a workspace whose snapshot had what earlier steps wrote.
  bool needs_new_workspace() const { return needs_new_workspace_; }
  worker::Outcome run();

 private:
  worker::Outcome run_passes(worker::LotPass pass, Index left);
  Status begin_pass(Index depth, bool is_last);
  worker::Outcome adopt();
  worker::Outcome give_way_to_homes();

  WorkerGroup& workers_;
  Program& program_ = workers_.program();
  const Operation& operation_;
  const worker::LaunchedLoop& loop_;
  const std::set<NodeId>& runners_;
  const std::uint32_t step_;
  const Index sweeps_;  // A dense loop has one.
  bool resumes_ = false;
  bool needs_new_workspace_ = false;
  std::optional<workspace::LotCut> choice_;
  std::uint64_t run_ = 0;
  std::set<NodeId> nodes_;
};

}  // namespace tarn::loops
