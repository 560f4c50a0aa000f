// The one way to hand a launch's writes to the home of their slices.
#pragma once

#include "worker/workspace/workspace.hpp"

namespace tarn::workspace {

// Holds one launch's writes to the slices that are at home on this worker. Only later launches see
// them, and the save of its step takes them once. Any thread may call it. Members that can fail do
// so as the workspace's do, and may wait.
class SliceWrites {
 public:
  SliceWrites(Workspace& workspace, NodeId home, Turn turn)
      : workspace_(workspace), home_(home), turn_(turn) {}

  // Before any write, if blocks may be uploaded ahead of the save.
  void expect(const ExpectedSave& save) { save_ = save; }

  // Space for the elements that iterations assign at their own index,
  Result<std::shared_ptr<Draft>> draft(const BlockKey& key) {
    TARN_CHECK(is_at_home(key));
    return workspace_.draft(key, turn_, save_);
  }
  // and for the terms that they add there.
  Result<std::shared_ptr<Draft>> own_terms(const BlockKey& key) {
    TARN_CHECK(is_at_home(key));
    return workspace_.own_terms(key, turn_, save_);
  }
  // Any others. It is the save that checks that they are at home.
  Status add(BlockWrites writes) { return workspace_.add_writes(std::move(writes), turn_, save_); }
  void note_arrival(std::uint64_t sent) {
    const std::lock_guard lock(workspace_.mutex_);
    workspace_.arrivals_[turn_.step] += sent;
  }
  // Whether add() would neither wait nor take long just now, so that the loop's thread may call it.
  bool takes_at_once(const BlockKey& key) {
    return workspace_.takes_writes_at_once(key, turn_.launch);
  }
  // Whether they are known to replace the whole block.
  bool cover(const BlockKey& key) { return workspace_.is_covered(key, turn_); }

 private:
  bool is_at_home(const BlockKey& key) const { return workspace_.home_of(key) == home_; }

  Workspace& workspace_;
  const NodeId home_;
  const Turn turn_;
  std::optional<ExpectedSave> save_;
};

}  // namespace tarn::workspace
