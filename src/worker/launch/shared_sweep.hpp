// One worker's sweeps of the disk for a loop, or for all the loops of a convoy, which share them.
//
// A worker *goes round*: it begins a sweep as soon as it has nothing else to do, and asks nobody.
// Only after a few passes over its blocks does it wait for leave, which comes when all are idle. It
// also gives ranges away, or helps with others', for all the loops at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "placement/load_report.hpp"
#include "worker/protocol/parcels.hpp"
#include "worker/workspace/pager.hpp"

namespace tarn::worker {

class Launch;

// It lives on the loop's thread, except where a member says otherwise.
class SharedSweep {
 public:
  void add(std::weak_ptr<Launch> member) { members_.push_back(std::move(member)); }

  void follow(const Launch& member, const placement::Plan& plan);
  // Whether it has work for a sweep that needs no leave.
  bool is_due(Launch& member);
  // For whenever the worker may have run out of work.
  void review();
  void describe(placement::WorkerLoad& load);

  void begin_helping() { is_following_up_ = false; }
  void add_handed(const workspace::BlockKey& key, workspace::Page page);
  // Any thread may call these. The page of a block that is as in the snapshot is empty.
  std::optional<workspace::Page> find_handed(const workspace::BlockKey& key) const;
  std::size_t count_handed() const { return handed_count_; }

 private:
  using Members = std::vector<std::shared_ptr<Launch>>;
  struct Leave {
    std::uint32_t sweeps = 0;
    std::uint8_t passes = 1;
  };
  struct LastRange {
    std::uint32_t range = 0;
    HandedRange handed;
    std::uint32_t count = 0;  // Of all the portions that are ahead.
    Duration time{};          // That each takes.
  };

  // Those that are running. Empty until all have come, and while any resends its sealed work.
  Members members() const;
  void pause(Launch& member);
  std::optional<LastRange> find_last_range(const Members& members);

  std::vector<std::weak_ptr<Launch>> members_;
  std::map<std::uint8_t, Leave> leaves_;  // By member, as in its last plan.
  bool is_pausing_ = false;               // It has only just begun to follow up.
  bool is_following_up_ = false;          // It has gone round, for what an earlier sweep left.
  std::map<Slot, std::vector<BlockNumber>> own_blocks_;  // In order.

  mutable std::mutex mutex_;
  absl::flat_hash_map<workspace::BlockKey, workspace::Page> handed_;
  std::atomic<std::size_t> handed_count_ = 0;
};

}  // namespace tarn::worker
