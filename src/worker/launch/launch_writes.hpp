// What a launch writes to the blocks of one home.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>

#include "worker/outcome.hpp"
#include "worker/protocol/saves.hpp"
#include "worker/workspace/slice_writes.hpp"

namespace tarn::worker {

class Launch;
struct SavePlan;

// Any thread may call it. A fault gives the launch up, except in keep().
class LaunchWrites {
 public:
  explicit LaunchWrites(Launch& launch);
  ~LaunchWrites();

  // On the loop's thread, as the launch begins: lets the pager foresee how much it will write.
  void forecast();
  // Likewise, if its blocks may be uploaded before the save.
  void expect(const SavePlan& plan);

  // Space for this launch's own elements of a block of this home.
  Result<std::shared_ptr<workspace::Draft>> draft(const workspace::BlockKey& key);
  // The same, opened. It is held as by LaunchBlocks::hold().
  Result<workspace::DenseWrites> dense_writes(const workspace::BlockKey& key);
  // Like dense_writes(), for the terms that iterations add to their own elements.
  Result<workspace::DenseWrites> own_terms(const workspace::BlockKey& key);
  // Takes other writes to a block of this home, which their sender has counted as `sent`. It too
  // may wait.
  Status keep(workspace::BlockWrites writes, std::uint64_t sent = 1);
  // For those that were sent, and have been put in dense_writes().
  void note_arrival(std::uint64_t sent) { slices_.note_arrival(sent); }
  // Whether it would not just now, so that the loop's thread may call it.
  bool keeps_at_once(const workspace::BlockKey& key) { return slices_.takes_at_once(key); }

  // Adds the blocks that have been assigned to since the last time.
  void report(Outcome& outcome);

 private:
  void note_written(const workspace::BlockKey& key);

  Launch& launch_;
  workspace::SliceWrites slices_;
  std::atomic<std::uint64_t> written_slots_ = 0;  // On this worker. Some share a bit.
  std::shared_ptr<workspace::SpillForecast> forecast_;
  std::mutex mutex_;
  absl::flat_hash_set<workspace::BlockKey> assigned_;  // Blocks that may have been overwritten.
};

}  // namespace tarn::worker
