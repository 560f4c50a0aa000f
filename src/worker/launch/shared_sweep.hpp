// One worker's sweeps of the disk for a loop, or for all the loops of a convoy, which share them.
//
// While most workers would only wait for a few, each *goes round* without leave: it begins its next
// sweep as soon as it has nothing else to do. It also gives ranges away, or helps with others', for
// all the loops at once.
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
  struct LastRange {
    std::uint32_t range = 0;
    HandedRange handed;
    std::uint32_t count = 0;  // Of all the portions that are ahead.
    Duration time{};          // That each takes.
  };

  // Empty unless all have come, and are running.
  Members members() const;
  std::optional<LastRange> find_last_range(const Members& members);

  std::vector<std::weak_ptr<Launch>> members_;
  std::map<std::uint8_t, std::uint8_t> passes_;  // By member, as in its last plan.
  // It goes round at most once for each plan, or a trickle of records would each get an answer.
  bool has_new_plan_ = false;
  bool is_following_up_ = false;  // It has gone round, for what an earlier sweep left.
  std::uint32_t sweeps_ = 0;      // That it has had leave for.
  std::map<Slot, std::vector<BlockNumber>> own_blocks_;  // In order.

  mutable std::mutex mutex_;
  absl::flat_hash_map<workspace::BlockKey, workspace::Page> handed_;
  std::atomic<std::size_t> handed_count_ = 0;
};

}  // namespace tarn::worker
