// A step, and the log from which it can be made again in another workspace.
#pragma once

#include "caller/loops/arrays.hpp"
#include "caller/loops/operation.hpp"
#include "caller/loops/sightings.hpp"
#include "store/client/client.hpp"

namespace tarn::loops {

class EarlyTransaction;

// What a step had written at some moment.
struct Savepoint {
  std::size_t operations = 0;
  std::size_t kept_bytes = 0;
  Duration spent{};
  worker::ArrayEffects written;    // StepLog::effects(), without the reads.
  std::set<ArrayId> unrepeatable;  // As in Step.
};

// The operations that have written, and what the step has read and written in all.
class StepLog {
 public:
  std::size_t size() const { return operations_.size(); }
  bool empty() const { return operations_.empty(); }
  // Whether it has written an array that is stored.
  bool has_writes_to_save() const;
  std::size_t kept_bytes() const { return kept_bytes_; }
  // On its operations, and so about what a replay takes.
  Duration spent() const { return spent_; }
  const worker::ArrayEffects& effects() const { return effects_; }
  // Whether it has read the array, but only after it had written some of it.
  bool has_read_back(ArrayId array) const;

  // Has the operation share what it can of its globals with earlier ones. This comes before its
  // bytes are counted or it is appended.
  void share_globals(Operation& operation) const;
  void append(Operation operation, const worker::Outcome& outcome, Duration spent);
  // For an operation that is not appended.
  void note(const worker::ArrayEffects& more);
  void note_all_read(const std::map<Slot, Arrays::Pointer>& arrays);
  void set_reads(blocks::BlockSets read);

  // From now on a replay makes these puts in place of the first `operations`.
  void set_checkpoint(std::size_t operations, Operation::Writes puts);
  bool is_beyond_checkpoint(std::size_t operations) const { return operations > checkpoint_.size; }
  Duration spent_since_checkpoint() const { return spent_ - checkpoint_.spent; }

  // Its outcomes are then noted again, in order.
  void begin_replay() { effects_.overwritten.clear(); }
  // One operation that has the effect of those from `position` on that can share a launch, which it
  // moves past. The caller's own writes before `end` can, so long as no two are to one block.
  Operation next_replay(std::size_t& position, std::size_t end) const;

  Savepoint savepoint() const;
  // Drops the later operations. What they have read still counts, as the closure has seen it.
  void roll_back(Savepoint savepoint);

 private:
  struct Checkpoint {
    std::size_t size = 0;
    Duration spent{};
    Operation::Writes puts;
  };

  std::vector<Operation> operations_;
  Checkpoint checkpoint_;
  std::size_t kept_bytes_ = 0;
  Duration spent_{};
  worker::ArrayEffects effects_;
  std::set<ArrayId> read_first_;
};

struct Step {
  std::string name;
  bool overlapped = false;   // Another step may begin before it is saved.
  bool rerunnable = false;   // After kConflict its caller runs it again, rather than replay it.
  bool has_parts = false;    // It is one loop that is made of several.
  catalog::NamedStep named;  // Set before a named one is saved.
  // Comes just before each attempt to commit, which is not made if it fails.
  std::function<Status(store::Commit&)> before_commit;
  bool has_all_arrays = false;  // It uses none that is opened after it began.

  // Its chain keeps the rest.
  std::uint32_t number = 0;
  bool follows = false;               // The snapshot is older than it.
  std::set<ArrayId> unsaved_beneath;  // Written by earlier steps that were unsaved as it began.
  // Arrays to which a replay may give other values, as a body that wrote them may read a clock.
  std::set<ArrayId> unrepeatable;
  Sightings sightings;         // Of those.
  bool has_met_fault = false;  // Its latest operation failed, and no body was to blame.
  StepLog log;
  std::shared_ptr<EarlyTransaction> of_lots;  // Under which its layers are uploaded.
  std::uint32_t after = 0;                    // Above its launches, in the present workspace.
  Status fate;                                // Why it can't be saved.

  // What the parts of a rerunnable one have printed, which waits for its end.
  diagnostics::Output printed;

  bool has_read_unsaved() const;
  // Whether a replay of this operation, which has just run, may write other values.
  bool may_differ(const Operation& operation, const worker::Outcome& outcome) const;
  blocks::BlockSets unrepeatable_in(blocks::BlockSets blocks) const;
  // The blocks, as it has left them, by which to tell that a replay would show the same.
  blocks::BlockSets shown_by(const Operation& operation, const worker::Outcome& outcome) const;
  // Adds an operation that has run well. `shown` needs no position.
  void append(Operation operation, const worker::Outcome& outcome, Duration spent, Sighting shown);
};

}  // namespace tarn::loops
