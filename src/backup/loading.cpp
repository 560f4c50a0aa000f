// How a node restores the blocks of some packs.
#include "backup/job.hpp"
#include "base/layout/layout.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::backup {
namespace {

struct LoadedBlock {
  const order::Load::Target* array = nullptr;
  BlockNumber number = 0;
  const BlockIndex::Place* place = nullptr;
  storage::Blob blob;
};

// Commits all that one pack holds for one group, on the claim that the first block has never been
// written. So a node that was paused can't undo what users write after the restore has ended.
// Groups only ever split, so if one of the blocks has been written then all have.
class Delivery : public std::enable_shared_from_this<Delivery> {
 public:
  using Then = std::function<void(const Status&)>;

  Delivery(store::Client& client, GroupId group, std::vector<LoadedBlock> blocks, Then then)
      : client_(client), group_(group), blocks_(std::move(blocks)), then_(std::move(then)) {
    commit_.reads.since[group_] = 0;
    commit_.reads.blocks[blocks_.front().array->id].add(blocks_.front().number);
  }

  void start() {
    client_.validate(commit_.reads, [self = shared_from_this()](const Result<Nothing>& unwritten) {
      if (unwritten.ok()) return self->upload();
      self->then_(unwritten.code() == Code::kConflict ? Status{} : unwritten.status());
    });
  }

 private:
  // Gives the blobs, by number. Copies and tags share them, as they did before the backup.
  Blobs list_writes() {
    Blobs blobs;
    using Numbers = std::map<std::pair<BlockNumber, std::uint32_t>, std::size_t>;
    std::map<std::string, Numbers> by_placement;
    Numbers* numbers = nullptr;
    for (const auto& [array, block, place, blob] : blocks_) {
      if (numbers == nullptr || writes_.back().array != array->id) {
        writes_.push_back({array->id, layout::Layout(array->layout).block_shape(array->type)});
        numbers = &by_placement[placement_of(array->layout)];
      }
      const auto [known, is_new] = numbers->try_emplace({block, place->position}, blobs.size());
      if (is_new) blobs.push_back(blob);
      writes_.back().replaced.emplace_back(block, BlobId{commit_.transaction.id, known->second});
    }
    return blobs;
  }

  void upload() {
    commit_.transaction = client_.begin(group_);
    const Blobs blobs = list_writes();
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

void deliver(store::Client& client, const std::vector<LoadedBlock>& blocks, const Done<>& done) {
  std::map<GroupId, std::vector<LoadedBlock>> by_group;
  std::optional<layout::Layout> layout;
  const order::Load::Target* laid_out = nullptr;
  for (const LoadedBlock& block : blocks) {
    if (std::exchange(laid_out, block.array) != block.array)
      layout.emplace(catalog::in_last_tier(client.map(), block.array->layout));
    if (block.number >= layout->block_count())
      return done(fault(Code::kCorrupt, "an index has a block that lies outside its array"));
    by_group[layout->group_of(block.number)].push_back(block);
  }
  const auto one_done = catalog::gather(
      by_group.size(), [done](const Status& status) { done(catalog::result_of(status)); });
  for (auto& [group, own] : by_group)
    std::make_shared<Delivery>(client, group, std::move(own), one_done)->start();
}

Status deliver_despite_faults(Job& job, const std::vector<LoadedBlock>& blocks) {
  constexpr int kMostTries = 5;
  constexpr std::array kPassing{Code::kConflict, Code::kBusy, Code::kSplit, Code::kExpired,
                                Code::kOutcomeUnknown};
  for (int tries = 1;; ++tries) {
    Status status =
        job.ask([&](store::Client& client, const Done<>& done) { deliver(client, blocks, done); })
            .status();
    if (std::ranges::count(kPassing, status.code) == 0) return status;
    if (tries == kMostTries) return {Code::kBusy, status.message};
  }
}

}  // namespace

Status perform(Job& job, const order::Load& order) {
  const auto targets = wire::decode<std::map<ArrayId, order::Load::Target>>(order.targets);
  if (!targets || order.stride == 0) return fault(Code::kInvalid, "an order is malformed");
  const Result<BlockIndex> index = job.folder().read_index(order.index);
  if (!index.ok()) return index.status();
  std::map<std::uint32_t, std::vector<LoadedBlock>> packs;
  for (const auto& [key, place] : index->blocks) {
    const auto target = targets->find(key.first);
    if (target == targets->end() || place.pack % order.stride != order.first) continue;
    packs[place.pack].push_back({&target->second, key.second, &place});
  }
  for (const std::size_t total = packs.size(); !packs.empty();) {
    const auto next = packs.extract(packs.begin());
    std::vector<LoadedBlock>& blocks = next.mapped();
    Result<Pack> pack = job.folder().open_pack(index->packs[next.key()]);
    if (!pack.ok()) return pack.status();
    std::map<std::uint32_t, storage::Blob> blobs;
    for (LoadedBlock& block : blocks) {
      if (!blobs.contains(block.place->position)) {
        Result<storage::Blob> blob = pack->read(*block.place);
        if (!blob.ok()) return blob.status();
        blobs[block.place->position] = std::move(*blob);
      }
      block.blob = blobs[block.place->position];
    }
    Status status = deliver_despite_faults(job, blocks);
    if (status.ok()) status = job.note_progress(total - packs.size(), total);
    if (!status.ok()) return status;
  }
  return {};
}

}  // namespace tarn::backup
