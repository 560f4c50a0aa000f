#include "worker/lots/lot_inputs.hpp"

#include "base/await.hpp"
#include "history/use.hpp"
#include "worker/failed_check.hpp"
#include "worker/protocol/reads.hpp"

namespace tarn::worker {

using workspace::BlockKey;
using workspace::Layer;
using workspace::Page;

namespace {

Result<Buffer> take_from(workspace::BlockSource&& source, const BlockKey& key, bool at_once) {
  return at_once ? source.read_at_once(key) : source.read(key);
}

}  // namespace

Page LayerPages::accepted(const Layer& layer, const workspace::OpenArray& array,
                          BlockNumber block) {
  const workspace::StoredBlob blob = layer.accepted_blob_of(array, block);
  const std::lock_guard lock(mutex_);
  Page& page = pages_[blob.key.id];
  if (page.empty()) {
    page = cache_.pager().stored(array.shape,
                                 std::make_shared<workspace::Upload>(cache_.uploader(), blob));
  }
  return page;
}

void LayerPages::add(const BlobId& blob, Page page) {
  const std::lock_guard lock(mutex_);
  pages_[blob] = std::move(page);
}

void LayerPages::keep_only(const std::vector<Layer>& layers) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(pages_, [&](const auto& entry) {
    const auto has_named = [&](const Layer& layer) { return layer.has_named(entry.first); };
    return std::ranges::none_of(layers, has_named);
  });
}

LotInputs::LotInputs(Host& host, LotPass pass, std::shared_ptr<workspace::Workspace> home,
                     std::shared_ptr<LayerPages> pages)
    : host_(host), pass_(std::move(pass)), home_(std::move(home)), pages_(std::move(pages)) {}

Buffer LotInputs::read_at_once(const BlockKey& key) {
  Result<Buffer> block = find(key, true);
  return block.ok() ? std::move(*block) : Buffer();
}

Result<Buffer> LotInputs::find(const BlockKey& key, bool at_once) {
  if (!is_closed_) {
    Result<Buffer> block = from_source(key, at_once);
    if (!is_closed_) return block;
  }
  return fault(Code::kBusy, "a lot has been called off");
}

Result<Buffer> LotInputs::from_source(const BlockKey& key, bool at_once) {
  const auto from_layer = [&](const Layer& layer) -> Result<Buffer> {
    const Page page = pages_->accepted(layer, *snapshot_.array(key.first), key.second);
    return at_once ? page.hold_at_once() : page.hold();
  };
  if (pass_.previous && pass_.previous->has(key.first)) return from_layer(*pass_.previous);
  if (home_ && snapshot_.home_of(key) == host_.self.node)
    return take_from(workspace::HomeBlocks(*home_, pass_.launch.turn.launch), key, at_once);
  if (pass_.at_homes.contains(key.first)) return copy_from_home(key, at_once);
  for (const Layer& layer : pass_.adopted)
    if (layer.has(key.first)) return from_layer(layer);
  return take_from(workspace::StoredBlocks(snapshot_, host_.cache), key, at_once);
}

// It comes unencoded, as a home whose lots others run has no time to spare.
Result<Buffer> LotInputs::copy_from_home(const BlockKey& key, bool at_once) {
  std::unique_lock lock(mutex_);
  const auto known = copies_.find(key);
  Buffer held = known != copies_.end() ? known->second.hold_at_once() : Buffer();
  lock.unlock();
  if (at_once || !held.empty()) return held;

  workspace::Pager& pager = host_.cache.pager();
  const std::size_t size = snapshot_.array(key.first)->shape.bytes();
  if (Status status = pager.make_room(size); !status.ok()) return status;
  const history::Waiting waiting(history::Use::kPeers);
  const NodeId home = *snapshot_.home_of(key);
  const auto reply = await<FetchBlock::Reply>(host_.loop, [&](Done<FetchBlock::Reply> done) {
    net::call(host_.transport, {home, host_.self.program},
              FetchBlock{pass_.launch.ref(), key.first, key.second},
              {.patience = std::chrono::milliseconds(pass_.launch.patience_ms)},
              [this, home, fetch = fetches_.insert(fetches_.end(), home),
               done = std::move(done)](Result<FetchBlock::Reply> result) {
                fetches_.erase(fetch);
                if (!result.ok()) failed_home_ = home;
                done(std::move(result));
              });
  });
  if (!reply.ok()) return reply.status();
  if (reply->contents.empty()) return workspace::zero_block(size);
  if (reply->contents.size() != size) return reply_of_wrong_size();
  const workspace::Pager::Fresh fresh = pager.adopt(reply->contents);
  lock.lock();
  copies_[key] = fresh.page.loose();
  return fresh.memory.freeze();
}

std::optional<NodeId> LotInputs::awaited() const {
  return fetches_.empty() ? std::nullopt : std::optional(fetches_.front());
}

}  // namespace tarn::worker
