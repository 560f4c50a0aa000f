// Steps that share a snapshot and a workspace, and are saved in order. A lone loop is a chain of
// one step.
#pragma once

#include "caller/loops/runner.hpp"
#include "caller/loops/transfers.hpp"

namespace tarn::loops {

// Gives the operation to try next, or nothing if this outcome is to stand. It may change that.
using Revise = std::function<std::optional<Operation>(recovery::Next, worker::Outcome&)>;

// One thread runs the steps, while others may save earlier ones.
class Chain {
 public:
  // `exclusive` arrays stay locked for as long as the chain lasts. If they `may_be_brief`, those
  // that the user may only read do for a few seconds.
  Chain(Program& program, Reach reach, std::set<ArrayId> exclusive = {}, bool may_be_brief = false);

  // Takes the snapshot, if there is none yet. kConflict if another has written any of its arrays
  // since.
  Result<std::shared_ptr<Step>> begin(Step step);

  // kLimit if the step can't keep this many more bytes for a replay.
  Status check_room(const Step& step, std::size_t bytes) const;

  // The outcome may have a failure, and then the operation has written nothing.
  Result<worker::Outcome> run(Step& step, Operation operation, const Revise& revise = {});
  Status read(Step& step, Slot slot, const Boxes& boxes, const TakeBox& take);
  // Like read(), but nothing counts as read yet. It gives the number of the snapshot that it saw.
  // The values must not be used if the array is one of the step's unrepeatable ones.
  Result<std::uint64_t> read_ahead(Step& step, Slot slot, const Boxes& boxes, const TakeBox& take);
  // Counts such a block as read. False if the snapshot has been replaced, so that it may be stale.
  bool note_read(Step& step, std::uint64_t snapshot, ArrayId array, BlockNumber block);

  // These two and abandon() never wait for an earlier step's recovery.
  Savepoint savepoint(const Step& step);
  // Drops the step's later writes. What it has read since still counts, as the closure has seen it.
  // Returns whether there were any.
  bool roll_back(Step& step, Savepoint savepoint);
  // As in OpenStep.
  blocks::BlockSets dependencies(const Step& step);
  void restore_dependencies(Step& step, blocks::BlockSets earlier);
  bool has_read_unsaved(const Step& step);
  bool has_read_or_overwritten(const Step& step, ArrayId array, BlockNumber block);

  // Its later operations and its save fail with this.
  void doom(Step& step, const Status& cause);

  // kConflict if another has changed what the step has read.
  Status validate(const Step& step);
  // The claim that these blocks are still as its steps see them.
  store::Unchanged claim(blocks::BlockSets blocks);

  // Each ends a step: the oldest, and the newest. If a step isn't saved, no later one is.
  Status save(Step& step);
  // Returns whether an earlier step had failed.
  bool abandon(Step& step);

  // Any thread may call these three. A chain is in use while it runs an operation or reads.
  bool is_in_use() const { return uses_ > 0; }
  std::uint64_t uses_ended() const { return uses_ended_; }
  bool unlock_if_unused();

 private:
  using Lock = Runner::Lock;

  worker::Outcome fetch(Lock& lock, Step& step, Runner::Attempt attempt);
  Status check_is_current(Lock& lock);
  void welcome_back(Lock& lock);
  void cover_new_arrays(const Step& step);

  Program& program_;
  Footing footing_;
  UnsavedSteps steps_;
  Runner runner_{program_, footing_, steps_};
  std::uint32_t steps_begun_ = 0;
  CallId saving_;  // The latest transaction of the save that is going on.
  std::atomic<int> uses_ = 0;
  std::atomic<std::uint64_t> uses_ended_ = 0;
};

}  // namespace tarn::loops
