#include "workspace/workspace.hpp"

#include <algorithm>

namespace tarn::workspace {

Result<Buffer> Workspace::read(const BlockKey& key, std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  Result<Buffer> beneath = beneath_overlay(key, held);
  if (!beneath.ok() || held.overlay.empty()) return beneath;
  held.contents = with_overlay(*array(key.first), *beneath, std::exchange(held.overlay, {}));
  return held.contents;
}

Result<DenseWrites> Workspace::dense_writes(const BlockKey& key, Turn turn) {
  Block& held = block(key);
  {
    // Otherwise a block that is rewritten but never read would pile up write sets.
    const std::lock_guard lock(held.contents_mutex);
    if (Status status = apply_before(key, held, turn.launch); !status.ok()) return status;
  }
  const std::lock_guard lock(held.pending_mutex);
  return write_set(key, held, turn).dense();
}

void Workspace::add_writes(BlockWrites writes, Turn turn) {
  const BlockKey key{writes.slot, writes.block};
  Block& held = block(key);
  const std::lock_guard lock(held.pending_mutex);
  write_set(key, held, turn).add(std::move(writes));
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

Result<Change> Workspace::take_change(const BlockKey& key, std::uint32_t step,
                                      std::uint32_t launch) {
  Block& held = block(key);
  const std::lock_guard lock(held.contents_mutex);
  if (Status status = apply_before(key, held, launch); !status.ok()) return status;
  Change change = std::move(held.unsaved[step]);
  held.unsaved.erase(step);
  if (!change.whole.empty())
    change.whole = with_overlay(*array(key.first), change.whole, std::exchange(change.overlay, {}));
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
    block.fault = apply(key, block, oldest.front().first.step, oldest.front().second);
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

}  // namespace tarn::workspace
