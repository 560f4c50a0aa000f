#include "worker/workspace/workspace.hpp"

#include <algorithm>
#include <bit>

namespace tarn::workspace {
namespace {

// A written block has a record, and a part of it for what is pending and for what has been applied.
constexpr std::size_t kBlockRecordBytes = 512;
constexpr std::size_t kRecordPartBytes = 256;
constexpr std::size_t kOverlayEntryBytes = 32;
constexpr std::size_t kMostOwnWrites = std::size_t{1} << 24;  // They fit a shipped call's message.
constexpr std::size_t kMemoryPerOwnWrite = 512;
constexpr std::size_t kMostWritesAtOnce = 256;
constexpr std::size_t kLeastPackBytes = std::size_t{8} << 10;
constexpr std::size_t kPackBytes = std::size_t{128} << 10;
constexpr std::size_t kMostSavedPerMemory = 8;

std::size_t most_record_bytes(std::size_t memory) { return memory / 4 * 3; }

std::vector<BlockKey> sorted(const absl::flat_hash_set<BlockKey>& set) {
  std::vector<BlockKey> keys(set.begin(), set.end());
  std::ranges::sort(keys);
  return keys;
}

// The caller then goes on in a new workspace, whose snapshot has what was saved.
Result<Buffer> hold_contents(const Page& contents) {
  Result<Buffer> held = contents.hold();
  if (held.status().code != Code::kNotFound) return held;
  return fault(Code::kLimit, "a worker's disk had no room for the steps that it has saved");
}

// Neighbouring blocks' changes share a page. Applying the blocks in order then reads each page
// once, as in merging the runs of a sort.
class Packer {
 public:
  Packer(Pager& pager, std::size_t page_bytes) : pager_(pager), page_bytes_(page_bytes) {}

  WriteSet::Packed put(const Payload& pieces) {
    const std::size_t size = size_of(pieces);
    if (!pack_ || used_ + size > pack_->page.size()) {
      pack_ = pager_.allocate(size > page_bytes_ / 4 ? size : page_bytes_);
      used_ = 0;
    }
    WriteSet::Packed packed{pack_->page, used_, size};
    for (const Buffer& piece : pieces) {
      std::copy_n(piece.data(), piece.size(), pack_->memory.data() + used_);
      used_ += piece.size();
    }
    return packed;
  }

 private:
  Pager& pager_;
  const std::size_t page_bytes_;
  std::optional<Pager::Fresh> pack_;
  std::size_t used_ = 0;
};

// A block's own, and then that of each unsaved step.
using Overlays = std::vector<Overlay>;

}  // namespace

Workspace::Workspace(WorkspaceSpec spec, HomeTable homes, BlockCache& cache,
                     std::shared_ptr<LotSpace> lot)
    : Snapshot(std::move(spec), std::move(homes)),
      cache_(cache),
      pager_(cache.pager()),
      lot_(std::move(lot)) {
  if (!lot_) sharer_.emplace(pager_);
}

std::size_t Workspace::most_own_writes() const {
  const std::size_t memory = cache_.memory_bytes();
  return memory == 0 ? kMostOwnWrites : std::min(kMostOwnWrites, memory / kMemoryPerOwnWrite);
}

Result<Buffer> Workspace::read(const BlockKey& key, std::uint32_t launch) {
  if (Status status = pack_overlays(); !status.ok()) return status;
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  const bool is_merged = merge_in_place(key, held);
  Result<Buffer> beneath = beneath_overlay(key, held);
  if (!beneath.ok() || is_merged) return beneath;
  const Result<Page> contents = merged(key, *beneath, held.overlay);
  if (!contents.ok()) return contents.status();
  held.contents = held.unsaved.empty() ? contents->expendable() : *contents;
  held.is_private = true;
  held.overlay = Overlay();
  recount(key, held);
  return contents->hold();
}

Buffer Workspace::read_at_once(const BlockKey& key, std::uint32_t launch) {
  if (Block* held = find(key)) {
    const std::unique_lock lock(held->contents_mutex, std::try_to_lock);
    if (!lock || !apply_before(key, *held, launch, true).ok() || !merge_in_place(key, *held))
      return {};
    return beneath_at_once(key, *held);
  }
  return beneath_.read_at_once(key);
}

std::optional<StoredVersion> Workspace::find_stored(const BlockKey& key, std::uint32_t launch) {
  if (array(key.first)->spec.is_transient()) return std::nullopt;
  Block* const held = find(key);
  if (held == nullptr) return StoredVersion{};
  const std::unique_lock lock(held->contents_mutex, std::try_to_lock);
  if (!lock || !apply_before(key, *held, launch, true).ok() || !held->overlay.empty())
    return std::nullopt;
  if (held->contents.empty()) return StoredVersion{};
  const std::shared_ptr<Upload> upload = held->contents.sent_upload();
  const std::optional<StoredBlob> blob = upload ? upload->stored_as() : std::nullopt;
  return blob ? std::optional(StoredVersion{blob}) : std::nullopt;
}

Page Workspace::page_of(const BlockKey& key) {
  if (Block* const held = find(key)) {
    const std::unique_lock lock(held->contents_mutex, std::try_to_lock);
    if (!lock) return {};
    if (!held->contents.empty()) return held->contents.loose();
  }
  return cache_.page_of(array(key.first)->spec.id, key.second);
}

// Unlike those of the save, of the step's other launches, and of other workers.
storage::BlobKey Workspace::name_upload(const BlockKey& key, const CallId& transaction,
                                        NodeId uploader) {
  return {group_of(key),
          {transaction,
           std::uint64_t{1} << 62 | std::uint64_t{number(uploader)} << 40 | uploads_planned_++}};
}

Result<std::shared_ptr<Draft>> Workspace::draft(const BlockKey& key, Turn turn,
                                                const std::optional<ExpectedSave>& save) {
  const Result<Block*> held = ready_for_writes(key, turn);
  if (!held.ok()) return held.status();
  if (Status status = pager_.make_room(array(key.first)->shape.bytes()); !status.ok())
    return status;
  const std::lock_guard lock((*held)->pending_mutex);
  return write_set(key, **held, turn, save).draft();
}

Result<std::shared_ptr<Draft>> Workspace::own_terms(const BlockKey& key, Turn turn,
                                                    const std::optional<ExpectedSave>& save) {
  const Result<Block*> held = ready_for_writes(key, turn);
  if (!held.ok()) return held.status();
  if (Status status = pager_.make_room(array(key.first)->shape.elements() * sizeof(Bits));
      !status.ok())
    return status;
  const std::lock_guard lock((*held)->pending_mutex);
  return write_set(key, **held, turn, save).own_terms();
}

Status Workspace::add_writes(BlockWrites writes, Turn turn,
                             const std::optional<ExpectedSave>& save) {
  const BlockKey key{writes.slot, writes.block};
  const Result<Block*> held = ready_for_writes(key, turn);
  if (!held.ok()) return held.status();
  std::unique_lock lock((*held)->pending_mutex);
  WriteSet& all = write_set(key, **held, turn, save);
  const std::size_t before = all.listed_bytes();
  all.add(std::move(writes.assignments), std::move(writes.increments));
  listed_bytes_ += all.listed_bytes() - before;
  if (before == 0 && all.listed_bytes() > 0) {
    const std::lock_guard listing(mutex_);
    listed_.insert(key);
  }
  const std::shared_ptr<Draft> draft = writes.box ? all.draft() : nullptr;
  lock.unlock();
  return draft ? draft->put(*writes.box) : Status{};
}

bool Workspace::takes_writes_at_once(const BlockKey& key, std::uint32_t launch) {
  if (pager_.is_paging() || has_many_lists() || has_many_overlays()) return false;
  Block& held = block(key);
  if (!held.has_writes_before(launch)) return true;
  const std::unique_lock lock(held.contents_mutex, std::try_to_lock);
  return lock && apply_before(key, held, launch, true).ok();
}

bool Workspace::is_covered(const BlockKey& key, Turn turn) {
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  const WriteSet* writes = held.writes_of(turn);
  return writes != nullptr && writes->surely_covers_block();
}

void Workspace::free_blocks(Slot slot, const std::function<bool(BlockNumber)>& is_dead) {
  std::vector<decltype(blocks_)::node_type> dead;  // They are destroyed after the lock.
  const std::lock_guard lock(mutex_);
  for (auto next = blocks_.begin(); next != blocks_.end();) {
    const auto one = next++;
    if (one->first.first != slot || !is_dead(one->first.second)) continue;
    if (one->second.is_written) record_bytes_ -= kBlockRecordBytes + kRecordPartBytes;
    dead.push_back(blocks_.extract(one));
  }
}

std::vector<BlockKey> Workspace::written_in(std::uint32_t step) {
  std::unique_lock lock(mutex_);
  const absl::flat_hash_set<BlockKey> keys = std::move(written_[step]);
  written_.erase(step);
  lock.unlock();
  return sorted(keys);
}

std::uint64_t Workspace::arrivals_in(std::uint32_t step) {
  const std::lock_guard lock(mutex_);
  const auto found = arrivals_.extract(step);
  return found ? found.mapped() : 0;
}

Result<Edit> Workspace::take_change(const BlockKey& key, std::uint32_t step, std::uint32_t launch,
                                    const blocks::Stamp& stamp) {
  if (Status status = pack_overlays(); !status.ok()) return status;
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  {
    const std::lock_guard pending(held.pending_mutex);
    // All of the step's writes are in its edit, and those of earlier steps have been taken.
    TARN_CHECK(held.pending.empty() || held.pending.front().first.step > step);
    TARN_CHECK(!held.unsaved.empty() && held.unsaved.begin()->first == step);
    if (held.last_writer != nullptr && held.last_step == step)
      std::exchange(held.last_writer, nullptr)->note_kept();
  }
  Edit edit = std::move(held.unsaved[step]);
  held.unsaved.erase(step);
  recount(key, held);
  if (held.unsaved.empty()) {
    saved_bytes_ += held.contents.size() - std::exchange(held.saved_bytes, held.contents.size());
    held.contents = held.contents.expendable();
  }
  if (edit.whole.empty()) return edit;

  if (!edit.overlay.empty()) {
    const Result<Buffer> whole = edit.whole.hold();
    if (!whole.ok()) return whole.status();
    const Result<Page> contents = merged(key, *whole, edit.overlay);
    if (!contents.ok()) return contents.status();
    // If what was beneath has been uploaded, the commit will delete it.
    if (held.contents == edit.whole)
      held.contents = held.unsaved.empty() ? contents->expendable() : *contents;
    edit = {.whole = *contents, .uses_old = edit.uses_old};
  }
  // A version that a later step has replaced would only take up memory.
  if (held.unsaved.empty() && !lot_)
    cache_.remember(array(key.first)->spec.id, key.second, stamp, edit.whole);
  return edit;
}

Workspace::Block* Workspace::find(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(key);
  return found == blocks_.end() ? nullptr : &found->second;
}

Workspace::Block& Workspace::block(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  return blocks_[key];
}

GroupId Workspace::group_of(const BlockKey& key) const {
  return array(key.first)->layout.group_of(key.second);
}

Result<Workspace::Block*> Workspace::ready_for_writes(const BlockKey& key, Turn turn) {
  const std::uint32_t launch = turn.launch;
  Status status = check_limits(turn.step);
  if (status.ok() && has_many_lists()) status = pack_lists(launch);
  if (status.ok()) status = pack_overlays();
  if (status.ok() && pager_.is_paging()) status = pager_.make_room(0);
  if (!status.ok()) return status;
  Block& held = block(key);
  if (!held.has_writes_before(launch)) return &held;
  if (held.has_packed_before(launch)) status = apply_packed_before(launch);
  if (!status.ok()) return status;
  const std::lock_guard lock(held.contents_mutex);
  status = apply_before(key, held, launch);
  return status.ok() ? Result<Block*>(&held) : status;
}

bool Workspace::Block::has_packed_before(std::uint32_t launch) {
  const std::lock_guard lock(pending_mutex);
  return std::ranges::any_of(pending, [&](const auto& item) {
    return item.first.launch < launch && item.second.is_packed();
  });
}

// Blocks share the pages of packed lists. In the order in which scattered writes arrive, each page
// would be read again for each of its blocks.
Status Workspace::apply_packed_before(std::uint32_t launch) {
  const std::lock_guard unpacking(unpacking_);
  std::unique_lock lock(mutex_);
  const absl::flat_hash_set<BlockKey> keys = std::exchange(packed_, {});
  lock.unlock();
  for (const BlockKey& key : sorted(keys)) {
    if (Status status = pack_overlays(); !status.ok()) return status;
    Block& held = block(key);
    if (held.has_packed_before(launch)) {
      const std::lock_guard contents(held.contents_mutex);
      if (Status status = apply_before(key, held, launch); !status.ok()) return status;
    }
    if (!held.has_packed_before(launch + 1)) continue;
    const std::lock_guard listing(mutex_);
    packed_.insert(key);
  }
  return {};
}

// Members of a convoy may write one block at once, which voids the convoy. They share no memory.
WriteSet* Workspace::Block::writes_of(Turn turn) {
  for (auto next = pending.rbegin(); next != pending.rend() && next->first.launch == turn.launch;
       ++next)
    if (next->first.member == turn.member) return &next->second;
  return nullptr;
}

WriteSet& Workspace::write_set(const BlockKey& key, Block& block, Turn turn,
                               const std::optional<ExpectedSave>& save) {
  // A later launch would have missed them, or had them applied out of order.
  TARN_CHECK(turn.launch >= block.seen_by);
  if (WriteSet* begun = block.writes_of(turn)) return *begun;
  TARN_CHECK(block.pending.empty() || block.pending.back().first.launch <= turn.launch);
  record_bytes_ +=
      kRecordPartBytes + (std::exchange(block.is_written, true) ? 0 : kBlockRecordBytes);
  const std::lock_guard lock(mutex_);
  const bool is_saved = !array(key.first)->spec.is_transient();
  const auto upload = is_saved ? plan_upload(key, block, turn.step, save) : nullptr;
  block.pending.emplace_back(turn, WriteSet(*array(key.first), key.second, pager_, upload));
  if (is_saved && written_[turn.step].insert(key).second)
    patches_.add_block(turn.step, group_of(key));
  return block.pending.back().second;
}

std::shared_ptr<Upload> Workspace::plan_upload(const BlockKey& key, Block& block,
                                               std::uint32_t step,
                                               const std::optional<ExpectedSave>& save) {
  if (lot_) return lot_->upload_of(key);
  if (WritingHabit* earlier = std::exchange(block.last_writer, nullptr))
    block.last_step == step ? earlier->note_rewritten() : earlier->note_kept();
  if (!save) return nullptr;
  const auto& [transaction, uploader, ends_step, habit] = *save;
  block.last_writer = habit;
  block.last_step = step;
  if (!ends_step && !habit->writes_last()) return nullptr;
  return std::make_shared<Upload>(cache_.uploader(), name_upload(key, transaction, uploader));
}

Status Workspace::apply_before(const BlockKey& key, Block& block, std::uint32_t launch,
                               bool at_once) {
  if (Status status = unpack_overlays(key, block, at_once); !status.ok()) return status;
  while (!block.fault) {
    decltype(block.pending) oldest;
    Buffer beneath;
    {
      const std::lock_guard lock(block.pending_mutex);
      block.seen_by = std::max(block.seen_by, launch);
      if (block.pending.empty() || block.pending.front().first.launch >= launch) break;
      const auto& [turn, writes] = block.pending.front();
      if (writes.is_only_a_list(std::min(kMostWritesAtOnce, overlay_room(key, block, turn.step))))
        beneath = beneath_at_once(key, block);
      if (at_once && beneath.empty() && !writes.is_only_a_complete_draft()) return {Code::kBusy};
      oldest.splice(oldest.begin(), block.pending, block.pending.begin());
    }
    auto& [turn, writes] = oldest.front();
    listed_bytes_ -= writes.listed_bytes();
    if (std::exchange(block.is_changed, true)) record_bytes_ -= kRecordPartBytes;
    if (Status status = apply(key, block, turn.step, writes, std::move(beneath)); !status.ok())
      block.fault = std::make_unique<Status>(std::move(status));
    recount(key, block);
  }
  return block.fault ? *block.fault : Status{};
}

Result<Buffer> Workspace::beneath_overlay(const BlockKey& key, const Block& block) {
  if (!block.contents.empty()) return hold_contents(block.contents);
  return beneath_.read(key);
}

Buffer Workspace::beneath_at_once(const BlockKey& key, const Block& block) {
  if (!block.contents.empty()) return block.contents.hold_at_once();
  return beneath_.read_at_once(key);
}

// A whole block leaves memory more readily than an overlay does.
std::size_t Workspace::overlay_room(const BlockKey& key, const Block& block,
                                    std::uint32_t step) const {
  if (array(key.first)->spec.is_transient()) return 0;
  const bool is_cramped = record_bytes_ + overlay_bytes_ > pager_.share() / 8;
  const auto edit = block.unsaved.find(step);
  const std::size_t size = edit == block.unsaved.end() ? 0 : edit->second.overlay.size();
  const std::size_t limit = std::min(overlay_limit(*array(key.first)) / (is_cramped ? 16 : 1),
                                     patches_.limit(step, group_of(key), size));
  return limit - std::min(limit, size);
}

bool Workspace::merge_in_place(const BlockKey& key, Block& block) {
  if (block.overlay.empty()) return true;
  const auto memory = block.is_private ? block.contents.hold_alone() : std::nullopt;
  if (!memory) return false;
  store_overlay(*array(key.first), std::exchange(block.overlay, {}), *memory);
  recount(key, block);
  return true;
}

Status Workspace::apply(const BlockKey& key, Block& block, std::uint32_t step, WriteSet& writes,
                        Buffer loaded) {
  const OpenArray& open = *array(key.first);
  const bool is_few = !loaded.empty();
  Status status =
      is_few || writes.is_only_a_complete_draft() ? Status{} : pager_.make_room(open.shape.bytes());
  if (!status.ok()) return status;
  const auto beneath = [&]() -> const Buffer& {
    if (!loaded.empty()) return loaded;
    const Result<Buffer> result = beneath_overlay(key, block);
    status = result.status();
    return loaded = result.ok() ? *result : zero_block(open.shape.bytes());
  };
  const auto old_element = [&](std::uint32_t offset) {
    const auto found = block.overlay.find(offset);
    return found != block.overlay.end() ? found->second : open.load(beneath().data(), offset);
  };
  const auto old_block = [&] { return with_overlay(open, beneath(), block.overlay); };

  Result<Edit> edit = writes.resolve(old_element, old_block);
  if (!edit.ok()) return edit.status();
  Edit& unsaved = block.unsaved[step];
  const GroupId group = group_of(key);
  const std::size_t patched = unsaved.overlay.size();
  for (const auto& [offset, value] : edit->overlay)
    block.overlay[offset] = unsaved.overlay[offset] = value;
  patches_.resize(step, group, patched, unsaved.overlay.size());
  if (!is_few && edit->whole.empty() && !unsaved.overlay.empty() &&
      overlay_room(key, block, step) == 0) {
    const Result<Page> whole = merged(key, beneath(), block.overlay);
    if (!whole.ok()) return whole.status();
    *edit = {.whole = *whole, .uses_old = true};
  }

  // Old contents that the step itself wrote in full are no dependency, and nor is what it
  // overwrites in full.
  if (edit->uses_old) {
    unsaved.uses_old |= unsaved.whole.empty();
  } else if (!edit->whole.empty()) {
    unsaved.uses_old = false;
  }
  if (!edit->whole.empty()) {
    block.contents = unsaved.whole = edit->whole;
    block.is_private = false;
    block.overlay = Overlay();
    patches_.resize(step, group, std::exchange(unsaved.overlay, {}).size(), 0);
    if (!lot_) cache_.forget(open.spec.id, key.second);  // Other lots still read that version.
  }
  return status;
}

Result<Page> Workspace::merged(const BlockKey& key, const Buffer& beneath, const Overlay& overlay) {
  if (Status status = pager_.make_room(beneath.size()); !status.ok()) return status;
  const Pager::Fresh fresh = pager_.allocate(array(key.first)->shape);
  copy_with_overlay(*array(key.first), beneath, overlay, fresh.memory);
  return fresh.page;
}

void Workspace::recount(const BlockKey& key, Block& block) {
  std::size_t bytes = block.overlay.size() * kOverlayEntryBytes;
  for (const auto& [step, edit] : block.unsaved) bytes += edit.overlay.size() * kOverlayEntryBytes;
  const std::size_t before = std::exchange(block.overlay_bytes, bytes);
  overlay_bytes_ += bytes - before;
  if ((before == 0) != (bytes == 0)) {
    const std::lock_guard lock(mutex_);
    if (bytes == 0) {
      overlaid_.erase(key);
    } else {
      overlaid_.insert(key);
    }
  }
  if (!block.unsaved.empty()) saved_bytes_ -= std::exchange(block.saved_bytes, 0);
}

// At a limit, the caller moves a step that follows others to a new workspace.
Status Workspace::check_limits(std::uint32_t step) {
  const std::size_t memory = cache_.memory_bytes();
  if (newest_step_.exchange(step) != step && memory != 0 &&
      saved_bytes_ > kMostSavedPerMemory * memory)
    return fault(Code::kLimit, "a worker still holds too much of the steps before it");
  return check_records(record_bytes_);
}

Status Workspace::check_room_for(std::uint64_t blocks) const {
  return check_records(blocks * (kBlockRecordBytes + kRecordPartBytes));
}

Status Workspace::check_records(std::size_t bytes) const {
  const std::size_t limit = most_record_bytes(cache_.memory_bytes());
  if (limit == 0 || bytes <= limit) return {};
  return fault(Code::kLimit,
               "it writes so many blocks that their records would take more than the {} MiB that a "
               "node has for them. It has written nothing. Write fewer blocks in one loop or step, "
               "use larger blocks, or give the nodes more with --memory",
               limit >> 20);
}

bool Workspace::has_many_lists() const { return listed_bytes_ > pager_.share() / 16; }

Status Workspace::pack_lists(std::uint32_t launch) {
  const std::lock_guard packing(packing_);
  if (!has_many_lists()) return {};
  std::unique_lock lock(mutex_);
  const absl::flat_hash_set<BlockKey> keys = std::exchange(listed_, {});
  lock.unlock();

  // Applying them needs a page of every packing in memory, so later ones have smaller pages.
  packings_ = {launch, packings_.first == launch ? packings_.second + 1 : 1};
  Packer packer(pager_, std::clamp(std::bit_floor(pager_.share() / 64 / packings_.second),
                                   kLeastPackBytes, kPackBytes));
  for (const BlockKey& key : sorted(keys)) {
    if (Status status = pager_.make_room(kPackBytes); !status.ok()) return status;
    Block& held = block(key);
    const std::lock_guard pending(held.pending_mutex);
    for (auto& [turn, writes] : held.pending) {
      if (writes.listed_bytes() == 0) continue;
      listed_bytes_ -= writes.listed_bytes();
      writes.add(packer.put(writes.pack()));
    }
    const std::lock_guard listing(mutex_);
    packed_.insert(key);
  }
  return {};
}

// They are worth keeping at hand for as long as they fit beside the records.
bool Workspace::has_many_overlays() const {
  const std::size_t memory = cache_.memory_bytes();
  return memory != 0 && overlay_bytes_ > memory / 16 &&
         record_bytes_ + overlay_bytes_ > most_record_bytes(memory);
}

Status Workspace::pack_overlays() {
  if (!has_many_overlays()) return {};
  const std::lock_guard packing(packing_);
  if (!has_many_overlays()) return {};
  std::unique_lock lock(mutex_);
  const absl::flat_hash_set<BlockKey> keys = overlaid_;
  lock.unlock();

  Packer packer(pager_, kPackBytes);
  for (const BlockKey& key : sorted(keys)) {
    if (Status status = pager_.make_room(kPackBytes); !status.ok()) return status;
    Block& held = block(key);
    const std::lock_guard contents(held.contents_mutex);
    if (held.overlay_bytes == 0) continue;
    Overlays overlays;
    overlays.push_back(std::exchange(held.overlay, {}));
    for (auto& [step, edit] : held.unsaved) overlays.push_back(std::exchange(edit.overlay, {}));
    held.packed_overlays = std::make_unique<WriteSet::Packed>(packer.put(wire::encode(overlays)));
    recount(key, held);
  }
  return {};
}

Status Workspace::unpack_overlays(const BlockKey& key, Block& block, bool at_once) {
  if (!block.packed_overlays) return {};
  if (at_once) return {Code::kBusy};
  const auto& [page, offset, size] = *block.packed_overlays;
  const Result<Buffer> bytes = page.hold();
  if (!bytes.ok()) return bytes.status();
  std::optional<Overlays> overlays = wire::decode<Overlays>(bytes->slice(offset, size));
  TARN_CHECK(overlays && overlays->size() == block.unsaved.size() + 1);
  auto next = overlays->begin();
  block.overlay = std::move(*next++);
  for (auto& [step, edit] : block.unsaved) edit.overlay = std::move(*next++);
  block.packed_overlays.reset();
  recount(key, block);
  return {};
}

}  // namespace tarn::workspace
