// The write-ahead log that all of a node's groups share. A group's history is its last checkpoint
// and the records after it. Whatever is appended during one sync is saved together by the next.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/lifetime.hpp"
#include "base/scheduler.hpp"
#include "store/storage/log_files.hpp"

namespace tarn::storage {

struct GroupHistory {
  std::vector<Buffer> records;  // A checkpoint and what followed it. Empty only if damaged.
  // Saved records may be missing after these. The group's next record must be a checkpoint.
  bool damaged = false;
};

// All members are called on the scheduler's loop. Callbacks are dropped when the log is destroyed.
class Log {
 public:
  using Histories = std::map<GroupId, GroupHistory>;

  // `checkpoint_wanted` names a group whose old checkpoint keeps a segment from being reused. If
  // each is answered, the log takes about twice the size of all checkpoints, plus four segments.
  Log(Scheduler& scheduler, Disk& disk, std::uint64_t segment_bytes,
      std::function<void(GroupId)> checkpoint_wanted);

  // Call it first. A torn last frame is dropped without a sign, and so is a damaged one.
  void open(Done<Histories> done);

  // Calls `saved` once the record is durable, in the order of appending. A group's first record is
  // a checkpoint. Callers bound what they have waiting.
  void append(LogRecord record, Task saved);

  // The fault of the last write. The log tries that write again until it succeeds.
  const Status& health() const { return health_; }

 private:
  struct Checkpoint {
    std::uint64_t sequence = 0;
    std::uint64_t bytes = 0;
    std::uint64_t bytes_since = 0;  // Of the group's later records.
  };
  struct Batch {
    LogFrame frame;
    std::vector<Task> saved;
    Status status;
  };

  Histories replay(std::vector<LogFrame> frames);
  void note(const LogRecord& record, std::uint64_t sequence);
  void begin_write();
  void write(const std::shared_ptr<Batch>& batch);
  void end_write(const std::shared_ptr<Batch>& batch);
  void ask_for_checkpoints();

  Scheduler& scheduler_;
  Disk& disk_;
  std::uint64_t segment_bytes_;
  std::function<void(GroupId)> checkpoint_wanted_;
  std::shared_ptr<LogFiles> files_;  // Lent to offloaded work while `writing_`.
  std::map<GroupId, Checkpoint> checkpoints_;
  Batch waiting_;
  std::uint64_t next_sequence_ = 1;
  bool writing_ = false;
  Status health_;
  Lifetime lifetime_;
};

}  // namespace tarn::storage
