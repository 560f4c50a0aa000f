// Lets a later try of a loop, or a replay, use the iterations that its workers have sealed.
#pragma once

#include <absl/functional/function_ref.h>

#include "caller/loops/program.hpp"
#include "placement/tries.hpp"

namespace tarn::loops {

class WorkerGroup;

// All copies of an operation share one. The workers keep what they have sealed until it ends.
class Resumable {
 public:
  explicit Resumable(Program& program);
  Resumable(const Resumable&) = delete;
  ~Resumable();

  // `launch` makes at most one turn, and passes the try on to the workers.
  worker::Outcome run(WorkerGroup& workers, std::uint32_t step,
                      absl::FunctionRef<worker::Outcome(const placement::LoopTry&)> launch);

  bool may_have_work() const { return tries_.next().resumes; }
  // A later try may not find these as the last one did.
  void note_changed(const std::set<ArrayId>& arrays) { tries_.note_changed(arrays); }

  // A replay of that step has written them again. A body that reads a clock writes other values,
  // which must not mix with what came of the old ones.
  void note_rewritten(const std::set<ArrayId>& arrays, std::uint32_t step);

  // Any thread may call it. Later tries start from nothing, and seal nothing.
  void give_up() { is_given_up_ = true; }

 private:
  using Digests = std::map<ArrayId, std::uint64_t>;

  void tell_holders_to_forget();
  worker::Outcome digest_rewritten(WorkerGroup& workers, Digests& digests);

  Program& program_;
  placement::LoopTries tries_;
  std::atomic<bool> is_given_up_ = false;
  std::uint32_t step_ = 0;
  std::set<ArrayId> rewritten_;  // By its own step, and so at every fault.
  Digests digests_;              // As the last try began.
  Duration tried_for_{};
  int losses_ = 0;
  ProgramId holders_program_{};
  std::set<NodeId> holders_;
};

}  // namespace tarn::loops
