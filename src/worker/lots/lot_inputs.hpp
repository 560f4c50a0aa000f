// Where a worker's lots get the blocks that they read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "worker/host.hpp"
#include "worker/protocol/lots.hpp"

namespace tarn::worker {

// The blocks of layers that a worker has lately made or read. Each page is read from the store
// if it is not in memory. Any thread may call it.
class LayerPages {
 public:
  explicit LayerPages(workspace::BlockCache& cache) : cache_(cache) {}

  workspace::Page accepted(const workspace::Layer& layer, const workspace::OpenArray& array,
                           BlockNumber block);
  void add(const BlobId& blob, workspace::Page page);
  void keep_only(const std::vector<workspace::Layer>& layers);

 private:
  workspace::BlockCache& cache_;
  std::mutex mutex_;
  absl::flat_hash_map<BlobId, workspace::Page> pages_;
};

// Any block of the snapshot, as a pass sees it.
class LotInputs final : public workspace::BlockSource {
 public:
  // `home` is the loop's workspace, if this worker has that.
  LotInputs(Host& host, LotPass pass, std::shared_ptr<workspace::Workspace> home,
            std::shared_ptr<LayerPages> pages);

  const LotPass& pass() const { return pass_; }
  const workspace::Snapshot& snapshot() const { return snapshot_; }
  LayerPages& pages() const { return *pages_; }

  Result<Buffer> read(const workspace::BlockKey& key) override { return find(key, false); }
  Buffer read_at_once(const workspace::BlockKey& key) override;

  // Homes may now be given later writes, so it gives no more.
  void close() { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }
  // These two are for the loop's thread. The home of the oldest fetch that is under way,
  std::optional<NodeId> awaited() const;
  // and one whose fetch has failed.
  std::optional<NodeId> failed_home() const { return failed_home_; }

 private:
  Result<Buffer> find(const workspace::BlockKey& key, bool at_once);
  Result<Buffer> from_source(const workspace::BlockKey& key, bool at_once);
  Result<Buffer> copy_from_home(const workspace::BlockKey& key, bool at_once);

  Host& host_;
  const LotPass pass_;
  const workspace::Snapshot snapshot_{pass_.launch.briefing->spec, pass_.launch.briefing->homes};
  const std::shared_ptr<workspace::Workspace> home_;
  const std::shared_ptr<LayerPages> pages_;
  std::atomic<bool> is_closed_ = false;
  std::list<NodeId> fetches_;
  std::optional<NodeId> failed_home_;
  std::mutex mutex_;
  absl::flat_hash_map<workspace::BlockKey, workspace::Page> copies_;  // They are loose.
};

}  // namespace tarn::worker
