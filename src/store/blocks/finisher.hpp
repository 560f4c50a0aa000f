// Finishes what dead or stalled callers have left in a group: locks, prepares and commits.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "store/blocks/replica.hpp"

namespace tarn::blocks {

// It acts only on a leader. Whatever fails is found again at a later tick.
class Finisher : public std::enable_shared_from_this<Finisher> {
 public:
  explicit Finisher(std::shared_ptr<Replica> replica) : replica_(std::move(replica)) {}

  void tick();

 private:
  using Ages = std::map<CallId, Ticks>;

  bool has_lapsed(const CallId& id) const;
  void release_lapsed_locks();
  void release_unless_renewed_elsewhere(const CallId& id);
  void end_stalled_prepares();
  void end_replacement(const CallId& id, const BlockSets& held);
  void spread_old_commits();
  void end_prepare(const CallId& id);
  void abort_prepare(const CallId& id);
  void spread_commit(const CallId& id, const std::vector<GroupId>& others);
  // Proposes the last entry of the work on `id`.
  void conclude(const CallId& id, const Entry& entry);

  std::shared_ptr<Replica> replica_;
  Ages locked_for_;
  Ages prepared_for_;
  Ages unresolved_for_;
  std::set<CallId> under_way_;
};

}  // namespace tarn::blocks
