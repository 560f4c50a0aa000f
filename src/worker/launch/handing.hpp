// Hands the end of a worker's sweep of the disk to idle workers, a range of blocks to each.
//
// The range's records go as they lie, packed, and so do any that come for it later. A loop that
// goes along with the sweep gives its iterations in those blocks too. The helper reads the blocks
// from the store, so they cost the giver nothing.
#pragma once

#include <array>
#include <mutex>

#include "worker/exchange/batches.hpp"
#include "worker/protocol/parcels.hpp"
#include "worker/workspace/block_source.hpp"
#include "worker/workspace/layer.hpp"

namespace tarn::worker {

class Launch;
class LayerPages;

// It gives a launch its home's blocks, and those of any array with which it has come to help. Any
// thread may call it, except where a member says otherwise.
class Handing final : public workspace::BlockSource {
 public:
  explicit Handing(Launch& launch) : launch_(launch) {}

  // On the loop's thread. The first is for all the launches of a turn.
  static void give_last_range(std::span<const std::shared_ptr<Launch>> convoy, NodeId helper);
  bool take(const HandedRange& range);
  void share_pages_with(Handing& sibling) { pages_ = sibling.pages(); }
  std::uint32_t count_ranges_ahead() const;

  // Sends a little of what has been given, and returns whether there was any. It may wait.
  bool pass_on();
  bool has_any_to_pass_on() const;

  bool reads_from_store(const workspace::BlockKey& key) const;
  Result<Buffer> read(const workspace::BlockKey& key) override;
  Buffer read_at_once(const workspace::BlockKey& key) override;

 private:
  std::span<const workspace::Layer> stored() const;
  const std::shared_ptr<LayerPages>& pages();
  void give(Slot slot, std::uint32_t range, NodeId helper);
  bool is_own(const workspace::BlockKey& key) const;

  Launch& launch_;
  std::shared_ptr<LayerPages> pages_;
  std::atomic<const workspace::Layer*> helped_ = nullptr;
  std::mutex mutex_;
  std::map<std::uint32_t, NodeId> helpers_;  // By range.
  std::vector<std::pair<NodeId, HandedRange>> untold_;
  std::atomic<std::size_t> untold_count_ = 0;
};

}  // namespace tarn::worker
