#include "workspace/workspace.hpp"

#include <algorithm>

namespace tarn::workspace {
namespace {

constexpr std::size_t kOverlayEntryBytes = 32;
constexpr std::size_t kMostOwnWrites = std::size_t{1} << 24;  // They fit a shipped call's message.
constexpr std::size_t kMemoryPerOwnWrite = 512;

}  // namespace

std::size_t Workspace::most_own_writes() const {
  const std::size_t memory = cache_.memory_bytes();
  return memory == 0 ? kMostOwnWrites : std::min(kMostOwnWrites, memory / kMemoryPerOwnWrite);
}

Result<Buffer> Workspace::read(const BlockKey& key, std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  Result<Buffer> beneath = beneath_overlay(key, held);
  if (!beneath.ok() || held.overlay.empty()) return beneath;
  held.contents = with_overlay(*array(key.first), *beneath, std::exchange(held.overlay, {}));
  const Status status = recount(held);
  return status.ok() ? Result<Buffer>(held.contents) : status;
}

Result<DenseWrites> Workspace::dense_writes(const BlockKey& key, Turn turn) {
  if (Status status = apply_earlier_writes(key, turn.launch); !status.ok()) return status;
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  WriteSet& writes = write_set(key, held, turn);
  const std::size_t before = writes.bytes();
  const DenseWrites& dense = writes.dense();
  const Status status = count(before, writes.bytes());
  return status.ok() ? Result<DenseWrites>(dense) : status;
}

Status Workspace::add_writes(BlockWrites writes, Turn turn) {
  const BlockKey key{writes.slot, writes.block};
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  WriteSet& all = write_set(key, held, turn);
  const std::size_t before = all.bytes();
  all.add(std::move(writes));
  return count(before, all.bytes());
}

bool Workspace::has_earlier_writes(const BlockKey& key, std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  return !held.pending.empty() && held.pending.front().first.launch < launch;
}

Status Workspace::apply_earlier_writes(const BlockKey& key, std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  return apply_before(key, held, launch);
}

bool Workspace::is_covered(const BlockKey& key, std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  return !held.pending.empty() && held.pending.back().first.launch == launch &&
         held.pending.back().second.covers_block();
}

std::vector<BlockKey> Workspace::written_in(std::uint32_t step) {
  const std::lock_guard lock(mutex_);
  std::vector<BlockKey> keys = std::move(written_[step]);
  written_.erase(step);
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

Result<Change> Workspace::take_change(const BlockKey& key, std::uint32_t step, std::uint32_t launch,
                                      const blocks::Stamp& stamp) {
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  Change change = std::move(held.unsaved[step]);
  held.unsaved.erase(step);
  static_cast<void>(recount(held));  // It has not grown.
  if (change.whole.empty()) return change;
  change.whole = with_overlay(*array(key.first), change.whole, std::exchange(change.overlay, {}));
  cache_.remember(array(key.first)->spec.id, key.second, stamp, change.whole);
  return change;
}

Workspace::Block& Workspace::block(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  return blocks_[key];
}

WriteSet& Workspace::write_set(const BlockKey& key, Block& block, Turn turn) {
  if (block.pending.empty() || block.pending.back().first.launch != turn.launch) {
    block.pending.emplace_back(turn, WriteSet(*array(key.first), key.second));
    const std::lock_guard lock(mutex_);
    written_[turn.step].push_back(key);
  }
  return block.pending.back().second;
}

Status Workspace::apply_before(const BlockKey& key, Block& block, std::uint32_t launch) {
  while (block.fault.ok()) {
    decltype(block.pending) oldest;
    {
      const std::lock_guard lock(block.pending_mutex);
      if (block.pending.empty() || block.pending.front().first.launch >= launch) break;
      oldest.splice(oldest.begin(), block.pending, block.pending.begin());
    }
    auto& [turn, writes] = oldest.front();
    static_cast<void>(count(writes.bytes(), 0));
    block.fault = apply(key, block, turn.step, writes);
    if (block.fault.ok()) block.fault = recount(block);
  }
  return block.fault;
}

Result<Buffer> Workspace::beneath_overlay(const BlockKey& key, const Block& block) {
  if (!block.contents.empty()) return block.contents;
  const OpenArray& open = *array(key.first);
  return cache_.read(open, key.second, home_of(open.layout.group_of(key.second))->index);
}

Status Workspace::apply(const BlockKey& key, Block& block, std::uint32_t step, WriteSet& writes) {
  const OpenArray& open = *array(key.first);
  Status status;
  Buffer loaded;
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

  Change change = writes.resolve(old_element, old_block);
  Change& unsaved = block.unsaved[step];
  for (const auto& [offset, value] : change.overlay)
    block.overlay[offset] = unsaved.overlay[offset] = value;
  if (unsaved.overlay.size() > overlay_limit(open) && change.whole.empty())
    change = {.whole = old_block(), .uses_old = true};

  // Old contents that the step itself wrote in full are no dependency, and nor is what it
  // overwrites in full.
  if (change.uses_old) {
    unsaved.uses_old |= unsaved.whole.empty();
  } else if (!change.whole.empty()) {
    unsaved.uses_old = false;
  }
  if (!change.whole.empty()) {
    block.contents = unsaved.whole = change.whole;
    block.overlay = unsaved.overlay = {};
  }
  return status;
}

Status Workspace::count(std::size_t before, std::size_t after) {
  if (before == after) return {};
  const auto change = static_cast<std::ptrdiff_t>(after - before);
  cache_.set_aside(change);
  const auto held = static_cast<std::size_t>(held_bytes_ += change);
  const std::size_t limit = cache_.memory_bytes() / 4 * 3;
  if (limit == 0 || held <= limit) return {};
  return fault(
      Code::kLimit,
      "its unsaved writes would take more than the {} MiB that a node has for them. It has "
      "written nothing. Write less in one loop or step, or give the nodes more with --memory",
      limit >> 20);
}

Status Workspace::recount(Block& block) {
  std::size_t bytes = block.contents.size() + block.overlay.size() * kOverlayEntryBytes;
  for (const auto& [step, change] : block.unsaved) {
    bytes += change.overlay.size() * kOverlayEntryBytes;
    if (change.whole.data() != block.contents.data()) bytes += change.whole.size();
  }
  return count(std::exchange(block.counted_bytes, bytes), bytes);
}

}  // namespace tarn::workspace
