#include "worker/save.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "store/blocks/protocol.hpp"
#include "worker/core_sharing.hpp"
#include "worker/timesheet/timesheet.hpp"

namespace tarn::worker {
namespace {

using storage::Sequel;
using workspace::BlockKey;

// Each replica may need memory for all that is on its way.
constexpr std::size_t kBytesUploadingPerThread = std::size_t{8} << 20;
constexpr std::size_t kMostBytesUploading = std::size_t{32} << 20;
// The blocks of a task are encoded and sent together, and so wake each thread on their way once.
constexpr std::size_t kLeastBytesPerTask = std::size_t{256} << 10;
constexpr std::size_t kMostBytesPerTask = std::size_t{4} << 20;
constexpr std::size_t kMostBytesNeverHeld = std::size_t{1} << 20;
constexpr std::size_t kLeastTasksPerThread = 4;
// Besides one task for each thread, while blocks may have to be read back.
constexpr std::uint32_t kTasksOnDisk = 2;
// A save as small as this travels with the commit, as patches. Blobs would cost two more syncs.
constexpr std::size_t kMostElementsLogged = 512;
// A group folds so many patches at once, and so keeps up with saves that have no more.
constexpr std::size_t kBlocksWithoutAsking = 4;

// What is stored for one block.
struct Encoded {
  BlockKey key;
  Status status;
  bool uses_old = false;
  Buffer blob;  // Empty for a patch.
  blocks::Patch patch;
  std::optional<BlobId> uploaded;  // In place of either.
  workspace::Page page;            // That `blob` can stand in for, if the workspace goes on.
  std::uint64_t checksum = 0;      // Of `blob`.
};

struct Unsent {
  BlobId id;
  Buffer bytes;
  workspace::Page page;
  std::uint64_t checksum = 0;
};

class Save : public std::enable_shared_from_this<Save> {
 public:
  Save(Host& host, std::shared_ptr<workspace::Workspace> workspace, const SaveStep& request,
       Done<SaveStep::Reply> done)
      : host_(host),
        workspace_(std::move(workspace)),
        request_(request),
        done_(std::move(done)),
        keys_(workspace_->written_in(request.step)) {}

  ~Save() { workspace_->end_save(request_.step); }

  // The node holds replicas of the groups that its worker is home to, unless it stands in.
  void begin() {
    timesheet_->begin_save();
    if (keys_.size() <= kBlocksWithoutAsking || lot_ != nullptr) return advance();
    net::call(host_.transport, {.node = host_.self.node}, blocks::GetPatchRoom{}, {},
              [self = shared_from_this()](Result<blocks::GetPatchRoom::Reply> room) {
                if (room.ok()) self->host_.cache.patch_room().learn(std::move(*room));
                self->advance();
              });
  }

 private:
  void advance() {
    if (lot_ != nullptr && lot_->is_called_off()) fail({Code::kBusy});
    const std::size_t window = std::min({kBytesUploadingPerThread * host_.threads,
                                         kMostBytesUploading, host_.cache.capacity_bytes() / 16});
    const bool is_held =
        bytes_ > kMostBytesNeverHeld && next_ < keys_.size() && host_.pace.is_held();
    if (is_held && !std::exchange(awaits_release_, true)) {
      host_.pace.on_next_release([self = shared_from_this()] {
        self->awaits_release_ = false;
        self->advance();
      });
    }
    while (done_ && !is_held && next_ < keys_.size() && encoding_ < most_tasks() &&
           bytes_uploading_ <= window)
      encode_some(std::min(bytes_per_task_, window / 2 / most_tasks()));
    if (!done_ || encoding_ > 0) return;
    for (const auto& [group, blob] : std::exchange(newest_, {})) upload(group, blob, Sequel::kNone);
    if (next_ < keys_.size() || calls_ > 0) return;
    if (writes_.empty() || lot_ != nullptr) {
      reply_.parts = {timesheet_->part_in_save(bytes_)};
      return std::exchange(done_, nullptr)(std::move(reply_));
    }
    for (auto& [group, arrays] : std::exchange(writes_, {})) stage(group, std::move(arrays));
  }

  std::uint32_t most_tasks() const {
    const workspace::Pager& pager = host_.cache.pager();
    return pager.is_paging() ? pager.affordable_threads() + kTasksOnDisk : host_.threads;
  }

  std::size_t count_bytes() const {
    std::size_t bytes = 0;
    for (const BlockKey& key : keys_) bytes += workspace_->array(key.first)->shape.bytes();
    return bytes;
  }

  void encode_some(std::size_t wanted_bytes) {
    wanted_bytes = std::max(wanted_bytes, kLeastBytesPerTask);
    const auto batch = std::make_shared<std::vector<Encoded>>();
    for (std::size_t bytes = 0; next_ < keys_.size() && bytes < wanted_bytes; ++next_) {
      batch->push_back({keys_[next_]});
      bytes += std::max(workspace_->array(keys_[next_].first)->shape.bytes(),
                        store::kBytesOfUploadState);
    }
    ++encoding_;
    if (idle_encoders_.empty()) idle_encoders_.push_back(std::make_shared<codec::Encoder>());
    const std::shared_ptr<codec::Encoder> encoder = std::move(idle_encoders_.back());
    idle_encoders_.pop_back();
    offload(
        [self = shared_from_this(), batch, encoder] {
          thread_local Courtesy courtesy(self->is_in_background() ? Courtesy::Share::kGivenUp
                                                                  : Courtesy::Share::kKept);
          const Timesheet::Encoding timed(*self->timesheet_);
          for (Encoded& block : *batch) {
            self->encode(block, *encoder);
            courtesy.offer_core();
          }
        },
        [self = shared_from_this(), batch, encoder] {
          --self->encoding_;
          self->idle_encoders_.push_back(encoder);
          for (Encoded& block : *batch) self->add(std::move(block));
          self->advance();
        });
  }

  // Beyond memory, a replay costs too much for a finished step to be left unsaved.
  bool is_in_background() const { return request_.overlapped && !host_.cache.pager().is_paging(); }

  // A save that the program does not wait for takes the time that bodies leave, and otherwise about
  // a tenth of a core. It needs threads of its own, as a thread can't raise its priority again.
  void offload(Task work, Task then) {
    if (!is_in_background()) return host_.loop.offload(std::move(work), std::move(then));
    static auto* const threads = new asio::thread_pool(host_.threads + kTasksOnDisk);
    asio::post(*threads,
               [&loop = host_.loop, work = std::move(work), then = std::move(then)]() mutable {
                 pthread_setname_np(pthread_self(), "tarn-save");
                 setpriority(PRIO_PROCESS, 0, PRIO_MAX);
                 work();
                 loop.post([work = std::move(work), then = std::move(then)] { then(); });
               });
  }

  // Off the loop's thread.
  void encode(Encoded& block, codec::Encoder& encoder) const {
    const workspace::OpenArray& array = *workspace_->array(block.key.first);
    const Result<workspace::Edit> change = workspace_->take_change(
        block.key, request_.step, request_.after.number, request_.transaction);
    block.status = change.status();
    if (!change.ok()) return;
    block.uses_old = change->uses_old;
    TARN_CHECK(change->whole.empty() ||
               (change->overlay.empty() && change->whole.size() == array.shape.bytes()));
    for (const auto& [offset, value] : change->overlay) {
      TARN_CHECK(offset < array.shape.elements());
      block.patch.offsets.push_back(offset);
      block.patch.values.push_back(value);
    }
    if (change->whole.empty()) return;
    const auto early = change->whole.claim_upload();
    if (early && early->id().call == request_.transaction && early->is_durable())
      block.uploaded = early->id();
    if (lot_ != nullptr) {
      // The block has one name, which other bytes may already have been given.
      if (!block.uploaded && lot_->upload_of(block.key)->is_sent()) return;
      lot_->keep(block.key, change->whole);
    }
    if (block.uploaded) return;
    const Result<Buffer> whole =
        is_small_ ? change->whole.hold() : change->whole.encoded(array.shape, encoder);
    block.status = whole.status();
    if (!whole.ok()) return;
    if (!is_small_) {
      block.blob = *whole;
      block.checksum = storage::checksum_of(whole->bytes());
      if (lot_ != nullptr || (request_.overlapped && host_.cache.pager().is_paging()))
        block.page = change->whole.loose();
      return;
    }
    for (std::uint32_t offset = 0; offset < array.shape.elements(); ++offset) {
      block.patch.offsets.push_back(offset);
      block.patch.values.push_back(array.load(whole->data(), offset));
    }
  }

  bool writes_few_elements() const {
    std::size_t elements = 0;
    return std::ranges::all_of(keys_, [&](const BlockKey& key) {
      elements += workspace_->array(key.first)->shape.elements();
      return elements <= kMostElementsLogged;
    });
  }

  void add(Encoded block) {
    if (!block.status.ok()) return fail(block.status);
    const workspace::OpenArray& array = *workspace_->array(block.key.first);
    const BlockNumber number = block.key.second;
    const GroupId group = array.layout.group_of(number);
    // Otherwise two workers might each save a part of the block's writes.
    TARN_CHECK(homes_.home_of(array.layout, number) == host_.self.node);
    if (block.uses_old) reply_.depends_on[array.spec.id].add(number);
    blocks::ArrayWrites& writes =
        writes_[group]
            .try_emplace(array.spec.id, blocks::ArrayWrites{array.spec.id, array.shape})
            .first->second;
    if (block.uploaded) {
      writes.replaced.emplace_back(number, *block.uploaded);
      return;
    }
    if (block.blob.empty()) {
      writes.patched.emplace_back(number, std::move(block.patch));
      return;
    }
    const BlobId blob = lot_ != nullptr ? lot_->upload_of(block.key)->id()
                                        : BlobId{request_.transaction,
                                                 std::uint64_t{block.key.first} << 32 | number};
    writes.replaced.emplace_back(number, blob);
    bytes_uploading_ += block.blob.size() + store::kBytesOfUploadState;
    const Unsent before = std::exchange(
        newest_[group], {blob, std::move(block.blob), std::move(block.page), block.checksum});
    if (done_ && !before.bytes.empty()) upload(group, before, Sequel::kMoreSoon);
  }

  void upload(GroupId group, const Unsent& blob, Sequel sequel) {
    ++calls_;
    auto done = [self = shared_from_this(), key = storage::BlobKey{group, blob.id},
                 page = blob.page, checksum = blob.checksum,
                 size = blob.bytes.size()](const Result<Nothing>& result) {
      if (result.ok() && !page.empty()) {
        page.note_uploaded(std::make_shared<workspace::Upload>(
            self->host_.cache.uploader(), workspace::StoredBlob{key, checksum}));
      }
      self->bytes_uploading_ -= size + store::kBytesOfUploadState;
      self->answered(result.status());
    };
    timesheet_->note_call(blob.bytes.size(), 0);
    host_.store.upload(group, blob.id, {blob.checksum, blob.bytes}, sequel, std::move(done));
  }

  // A small number that differs between the nodes that are home to a group's blocks.
  std::uint8_t place_among_homes(GroupId group) const {
    const auto homes = homes_.homes_of(group);
    const auto own = std::ranges::find(homes, host_.self.node, &placement::SliceHome::node);
    TARN_CHECK(own != homes.end());
    return own - homes.begin();
  }

  void stage(GroupId group, std::map<ArrayId, blocks::ArrayWrites> arrays) {
    std::vector<blocks::ArrayWrites> writes;
    writes.reserve(arrays.size());
    for (auto& [array, part] : arrays) writes.push_back(std::move(part));
    ++calls_;
    host_.store.stage_as(
        request_.transaction, group, place_among_homes(group), std::move(writes),
        [self = shared_from_this(), group](Result<store::Staged> staged) {
          if (staged.ok()) self->reply_.staged[group] = std::move(*staged);
          self->host_.loop.post([self, status = staged.status()] { self->answered(status); });
        });
  }

  void answered(const Status& status) {
    --calls_;
    status.ok() ? advance() : fail(status);
  }

  void fail(const Status& status) {
    if (done_) std::exchange(done_, nullptr)(status);
  }

  Host& host_;
  const std::shared_ptr<Timesheet> timesheet_ = std::make_shared<Timesheet>(host_);
  const std::shared_ptr<workspace::Workspace> workspace_;
  const placement::HomeTable& homes_ = workspace_->homes();
  // A lot's blocks are only uploaded, each as a blob. Its loop's own save stages them.
  workspace::LotSpace* const lot_ = workspace_->lot();
  const SaveStep request_;
  Done<SaveStep::Reply> done_;
  const std::vector<BlockKey> keys_;
  const bool is_small_ = lot_ == nullptr && writes_few_elements();
  const std::size_t bytes_ = count_bytes();
  const std::size_t bytes_per_task_ =
      std::min(bytes_ / kLeastTasksPerThread / host_.threads, kMostBytesPerTask);
  std::size_t next_ = 0;
  std::uint32_t encoding_ = 0;
  bool awaits_release_ = false;
  std::vector<std::shared_ptr<codec::Encoder>> idle_encoders_;
  // Each group's newest blob waits until it is known whether another follows at once.
  std::map<GroupId, Unsent> newest_;
  std::size_t calls_ = 0;
  std::size_t bytes_uploading_ = 0;
  std::map<GroupId, std::map<ArrayId, blocks::ArrayWrites>> writes_;
  SaveStep::Reply reply_{.writes_arrived = workspace_->arrivals_in(request_.step)};
};

}  // namespace

void save_step(Host& host, std::shared_ptr<workspace::Workspace> workspace, const SaveStep& request,
               Done<SaveStep::Reply> done) {
  std::make_shared<Save>(host, std::move(workspace), request, std::move(done))->begin();
}

}  // namespace tarn::worker
