// When a node last heard of each lock, transaction and snapshot. Leases are not replicated.
#pragma once

#include <map>
#include <tuple>

#include "base/ids.hpp"
#include "store/blocks/options.hpp"

namespace tarn::blocks {

class Leases {
 public:
  explicit Leases(Ticks snapshot_lease) : snapshot_lease_(snapshot_lease) {}

  void tick();

  void renew(const CallId& call);
  // The time since the call was renewed, or else since this was first asked. Ask at every tick: a
  // call that is neither renewed nor asked about is forgotten.
  Ticks silence_of(const CallId& call);
  bool was_renewed(const CallId& call, Ticks within) const;

  void renew(GroupId group, ArrayId array, LogIndex index);
  // Whether a leased snapshot reads the array at an index in [since, until).
  bool any_snapshot(GroupId group, ArrayId array, LogIndex since, LogIndex until) const;

 private:
  struct Call {
    Ticks renewed = 0;
    Ticks used = 0;
  };

  Ticks snapshot_lease_;
  Ticks now_ = 0;
  std::map<CallId, Call> calls_;
  std::map<std::tuple<GroupId, ArrayId, LogIndex>, Ticks> snapshots_;
};

}  // namespace tarn::blocks
