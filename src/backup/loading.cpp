// How a node restores the blocks of some packs.
#include "backup/job.hpp"
#include "base/layout/layout.hpp"
#include "store/blocks/elements.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::backup {
namespace {

struct LoadedBlock {
  const order::Load::Target* array = nullptr;
  BlockNumber number = 0;
  const BlockIndex::Place* place = nullptr;
  storage::Blob blob;  // Blocks that share one in the backup have the same buffer.
  blocks::Patch patch;
};
using LoadedBlocks = std::vector<LoadedBlock>;

// That none of them has ever been written.
auto claim_on(GroupId group, std::span<const LoadedBlock> blocks) {
  decltype(store::Commit::reads) reads;
  reads.since[group] = 0;
  for (const LoadedBlock& block : blocks) reads.blocks[block.array->id].add(block.number);
  return reads;
}

// Commits some blocks of one group, on the claim that none has ever been written. So a node that
// was paused can't undo what users write after the restore has ended.
class Delivery : public std::enable_shared_from_this<Delivery> {
 public:
  using Then = std::function<void(const Status&)>;

  Delivery(store::Client& client, GroupId group, std::vector<LoadedBlock> blocks, Then then)
      : client_(client), group_(group), blocks_(std::move(blocks)), then_(std::move(then)) {
    commit_.reads = claim_on(group_, blocks_);
  }

  void start() {
    client_.validate(commit_.reads, [self = shared_from_this()](const Result<Nothing>& unwritten) {
      if (unwritten.ok()) return self->upload();
      self->then_(unwritten.status());
    });
  }

 private:
  // Gives the blobs, by number. Copies and tags share them, as they did before the backup.
  Blobs list_writes() {
    Blobs blobs;
    using Numbers = std::map<std::pair<BlockNumber, const void*>, std::size_t>;
    std::map<std::pair<ElementType, std::string>, Numbers> by_placement;
    Numbers* numbers = nullptr;
    for (const auto& [array, block, place, blob, patch] : blocks_) {
      if (numbers == nullptr || writes_.back().array != array->id) {
        writes_.push_back({array->id, layout::Layout(array->layout).block_shape(array->type)});
        numbers = &by_placement[{array->type, placement_of(array->layout)}];
      }
      if (!patch.offsets.empty()) writes_.back().patched.emplace_back(block, patch);
      if (blob.bytes.empty()) continue;
      const auto [known, is_new] = numbers->try_emplace({block, blob.bytes.data()}, blobs.size());
      if (is_new) blobs.push_back(blob);
      writes_.back().replaced.emplace_back(block, BlobId{commit_.transaction.id, known->second});
    }
    return blobs;
  }

  void upload() {
    commit_.transaction = client_.begin(group_);
    const Blobs blobs = list_writes();
    if (blobs.empty()) return commit();
    const auto one_done =
        catalog::gather(blobs.size(), [self = shared_from_this()](const Status& uploaded) {
          uploaded.ok() ? self->commit() : self->abandon(uploaded);
        });
    for (std::size_t k = 0; k < blobs.size(); ++k) {
      client_.upload(group_, {commit_.transaction.id, k}, blobs[k],
                     k + 1 < blobs.size() ? storage::Sequel::kMoreSoon : storage::Sequel::kNone,
                     [one_done](const Result<Nothing>& sent) { one_done(sent.status()); });
    }
  }

  void commit() {
    const auto self = shared_from_this();
    client_.stage(commit_.transaction.id, group_, std::move(writes_),
                  [this, self](Result<store::Staged> staged) {
                    if (!staged.ok()) return abandon(staged.status());
                    commit_.staged[group_] = std::move(*staged);
                    client_.commit(std::move(commit_), [self](const Result<Nothing>& saved) {
                      self->then_(saved.status());
                    });
                  });
  }

  void abandon(const Status& failure) {
    client_.abandon(commit_.transaction, {group_});
    then_(failure);
  }

  store::Client& client_;
  GroupId group_;
  std::vector<LoadedBlock> blocks_;
  Then then_;
  std::vector<blocks::ArrayWrites> writes_;
  store::Commit commit_;
};

using ByGroup = std::map<GroupId, LoadedBlocks>;

Result<ByGroup> by_group(const catalog::ClusterMap& map, std::span<const LoadedBlock> blocks) {
  ByGroup groups;
  std::optional<layout::Layout> layout;
  const order::Load::Target* laid_out = nullptr;
  for (const LoadedBlock& block : blocks) {
    if (std::exchange(laid_out, block.array) != block.array)
      layout.emplace(catalog::in_last_tier(map, block.array->layout));
    if (block.number >= layout->block_count())
      return fault(Code::kCorrupt, "an index has a block that lies outside its array");
    groups[layout->group_of(block.number)].push_back(block);
  }
  return groups;
}

void deliver(store::Client& client, const LoadedBlocks& blocks, const Done<>& done) {
  Result<ByGroup> groups = by_group(client.map(), blocks);
  if (!groups.ok()) return done(groups.status());
  const auto one_done = catalog::gather(
      groups->size(), [done](const Status& status) { done(catalog::result_of(status)); });
  for (auto& [group, own] : *groups)
    std::make_shared<Delivery>(client, group, std::move(own), one_done)->start();
}

void find_unwritten(store::Client& client, std::span<const LoadedBlock> blocks,
                    const Done<LoadedBlocks>& done) {
  const Result<ByGroup> groups = by_group(client.map(), blocks);
  if (!groups.ok()) return done(groups.status());
  const auto found = std::make_shared<LoadedBlocks>();
  const auto one_done = catalog::gather(blocks.size(), [found, done](const Status& status) {
    status.ok() ? done(*found) : done(status);
  });
  for (const auto& [group, own] : *groups) {
    for (const LoadedBlock& block : own) {
      client.validate(claim_on(group, {&block, 1}), [=](const Result<Nothing>& unwritten) {
        if (unwritten.ok()) found->push_back(block);
        one_done(unwritten.code() == Code::kConflict ? Status{} : unwritten.status());
      });
    }
  }
}

// An earlier try may have had other groups and other batches, so each block is asked about.
Status drop_written(Job& job, LoadedBlocks& blocks) {
  constexpr std::size_t kAtOnce = 256;
  const auto fresh =
      job.ask([](store::Client& client, const Done<>& done) { client.refresh_map(done); });
  if (!fresh.ok()) return fresh.status();
  LoadedBlocks left;
  for (std::size_t first = 0; first < blocks.size(); first += kAtOnce) {
    const auto some = std::span(blocks).subspan(first, std::min(kAtOnce, blocks.size() - first));
    const auto found = job.ask<LoadedBlocks>(
        [some](store::Client& client, const auto& done) { find_unwritten(client, some, done); });
    if (!found.ok()) return found.status();
    left.insert(left.end(), found->begin(), found->end());
  }
  blocks = std::move(left);
  return {};
}

Status deliver_despite_faults(Job& job, LoadedBlocks blocks) {
  constexpr int kMostTries = 5;
  constexpr std::array kPassing{Code::kConflict, Code::kBusy, Code::kSplit, Code::kExpired,
                                Code::kOutcomeUnknown};
  for (int tries = 1;; ++tries) {
    Status status = tries == 1 ? Status{} : drop_written(job, blocks);
    std::ranges::stable_sort(blocks, {}, &LoadedBlock::array);
    if (status.ok() && !blocks.empty())
      status =
          job.ask([&](store::Client& client, const Done<>& done) { deliver(client, blocks, done); })
              .status();
    if (std::ranges::count(kPassing, status.code) == 0) return status;
    if (tries == kMostTries) return {Code::kBusy, status.message};
  }
}

Status add_patch(LoadedBlock& block, bool folds) {
  if (block.place->overlay.patch.empty()) return {};
  const codec::BlockShape shape =
      layout::Layout(block.array->layout).block_shape(block.array->type);
  auto patch = wire::decode<blocks::Patch>(Buffer::copy_of(block.place->overlay.patch));
  if (!patch || patch->offsets.size() != patch->values.size() ||
      std::ranges::any_of(patch->offsets, [&](std::size_t at) { return at >= shape.elements(); }))
    return fault(Code::kCorrupt, "an index has a patch that doesn't fit its block");
  if (!folds) {
    block.patch = std::move(*patch);
    return {};
  }
  std::vector<std::byte> values(shape.bytes());
  if (block.place->has_blob())
    if (Status status = codec::decode(shape, block.blob.bytes.bytes(), values); !status.ok())
      return status;
  blocks::apply_patch(*patch, shape.type, values);
  block.blob = storage::Blob::of(codec::encode(shape, values));
  return {};
}

// The blocks come in the order of their blobs. Those that share one stay in one batch, as only then
// can they share it in the store.
Status load_in_batches(Job& job, const BlockIndex& index, const LoadedBlocks& blocks, bool folds) {
  constexpr std::size_t kBytesPerBlock = 1024;  // Besides its contents.
  std::optional<Result<Pack>> pack;
  const BlockIndex::Place* last = nullptr;
  storage::Blob blob;
  LoadedBlocks batch;
  std::size_t bytes = 0;
  for (std::size_t k = 0; k < blocks.size(); ++k) {
    const BlockIndex::Place& place = *blocks[k].place;
    const bool is_in_pack = last != nullptr && last->pack == place.pack;
    const bool shares = is_in_pack && last->position == place.position;
    if (bytes >= job.site().batch_bytes && (!shares || (folds && !place.overlay.patch.empty()))) {
      bytes = 0;
      Status status = deliver_despite_faults(job, std::exchange(batch, {}));
      if (status.ok()) status = job.note_progress(k, blocks.size());
      if (!status.ok()) return status;
    }
    if (place.has_blob() && !shares) {
      if (!is_in_pack) pack.emplace(job.folder().open_pack(index.packs[place.pack]));
      Result<storage::Blob> read = pack->ok() ? (*pack)->read(place) : pack->status();
      if (!read.ok()) return read.status();
      blob = std::move(*read);
      bytes += place.bytes;
      last = &place;
    }
    LoadedBlock& block = batch.emplace_back(blocks[k]);
    if (place.has_blob()) block.blob = blob;
    if (Status patched = add_patch(block, folds); !patched.ok()) return patched;
    bytes += kBytesPerBlock + place.overlay.patch.size();
    if (block.blob.bytes.data() != blob.bytes.data()) bytes += block.blob.bytes.size();
  }
  const Status status = deliver_despite_faults(job, std::move(batch));
  return status.ok() ? job.note_progress(1, 1) : status;
}

}  // namespace

Status perform(Job& job, const order::Load& order) {
  const auto targets = wire::decode<std::map<ArrayId, order::Load::Target>>(order.targets);
  if (!targets || order.stride == 0) return fault(Code::kInvalid, "an order is malformed");
  const Result<BlockIndex> index =
      job.folder().read_index(order.index, [&](ArrayId array) { return targets->contains(array); });
  if (!index.ok()) return index.status();
  LoadedBlocks blocks;
  for (const auto& [key, place] : index->blocks) {
    const auto target = targets->find(key.first);
    if (target != targets->end() && place.pack % order.stride == order.first)
      blocks.push_back({&target->second, key.second, &place});
  }
  std::ranges::stable_sort(blocks, {}, [](const LoadedBlock& block) {
    const BlockIndex::Place& place = *block.place;
    return std::tuple(place.has_blob(), place.pack, place.position, !place.overlay.patch.empty());
  });
  return load_in_batches(job, *index, blocks, order.folds);
}

}  // namespace tarn::backup
