// Hands the end of a worker's sweep of the disk to idle workers, a range of blocks at a time.
//
// The giver names the range's blocks in the store, where the helper reads them. The records follow
// as they lie, packed, and so do any that come for the range later. A loop that goes along with the
// sweep gives its iterations in those blocks too.
#pragma once

#include <mutex>

#include "worker/exchange/block_queues.hpp"
#include "worker/protocol/parcels.hpp"
#include "worker/workspace/block_source.hpp"

namespace tarn::worker {

class Launch;

// It gives a launch its home's blocks, and those that have been handed to it. Any thread may call
// it, except where a member says otherwise.
class Handing final : public workspace::BlockSource {
 public:
  explicit Handing(Launch& launch) : launch_(launch) {}

  // These four are for the loop's thread.
  void give(std::uint32_t range, HandedRange handed, NodeId helper);
  bool take(const HandedRange& range);
  void note_all_taken();  // Of one range's records.
  bool awaits_records() const { return awaited_ != 0; }

  // Sends a little of what has been given, and returns whether there was any. It may wait.
  bool pass_on();
  bool has_any_to_pass_on() const;

  bool reads_from_store(const workspace::BlockKey& key) const;
  Result<Buffer> read(const workspace::BlockKey& key) override { return find(key, false); }
  Buffer read_at_once(const workspace::BlockKey& key) override { return *find(key, true); }

 private:
  struct Passing {
    NodeId helper{};
    std::optional<exchange::BlockQueues::Given> records;  // Or else the news that all have gone.
  };

  Result<Buffer> find(const workspace::BlockKey& key, bool at_once);

  Launch& launch_;
  std::mutex mutex_;
  std::array<NodeId, exchange::kMostRanges> helpers_{};  // Each range's latest.
  std::deque<Passing> to_pass_;
  std::atomic<std::size_t> unpassed_ = 0;
  std::mutex passing_;
  int awaited_ = 0;  // Ranges.
};

}  // namespace tarn::worker
