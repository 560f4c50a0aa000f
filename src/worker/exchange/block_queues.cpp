#include "worker/exchange/block_queues.hpp"

#include <algorithm>

namespace tarn::exchange {
namespace {

// A sweep needs a page of each packing in memory at once.
constexpr std::size_t kPagesPerPacking = 32;
constexpr std::size_t kSmallestPage = std::size_t{32} << 10;
constexpr std::size_t kLargestPage = std::size_t{1} << 20;
constexpr std::size_t kMostWrites = std::size_t{1} << 18;
// The piles are sorted at this part of the loose bytes, as that takes thrice their memory. In a
// sweep they are also sorted at this part of the records, so that most can still join it.
constexpr std::size_t kPiledShare = 8;

}  // namespace

Status Slice::hold() {
  for (const Extent& extent : packed) extent.page.ask_ahead();
  for (const Extent& extent : std::exchange(packed, {})) {
    const Result<Buffer> page = extent.page.hold();
    if (!page.ok()) return page.status();
    loose.push_back(page->slice(extent.offset, extent.size));
  }
  return {};
}

void BlockQueues::add(Batch batch, bool is_own) {
  if (const std::size_t count = batch.singles.count; count > 0) {
    const std::size_t bytes = batch.singles.records.size() + batch.singles.gaps.size();
    const std::lock_guard lock(piles_mutex_);
    Pile& pile = piles_[batch.type];
    pile.singles.push_back(std::move(batch.singles));
    pile.count += count;
    pile.own += is_own ? count : 0;
    piled_ += count;
    piled_bytes_ += bytes;
    count_in(batch.type, count);
  }
  if (batch.runs.empty()) return;
  std::size_t bytes = 0;
  for (const Run& run : batch.runs) bytes += run.records.size();
  count_in(batch.type, bytes / batch.type.bytes());
  enqueue(batch.type, std::move(batch.runs), is_own ? 1 : 0);
}

void BlockQueues::count_in(RecordType type, std::size_t count) {
  count_ += count;
  if (type.is_iteration()) iterations_ += count;
}

// A run keeps all of its batch in memory, so bytes count as loose until no run is.
void BlockQueues::enqueue(RecordType type, std::vector<Run> runs, double own_share) {
  const std::lock_guard lock(mutex_);
  const auto own_among = [&](std::size_t count) {
    return static_cast<std::size_t>(own_share * static_cast<double>(count));
  };
  std::size_t added = 0;
  auto queue = queues_.begin();
  for (Run& run : runs) {
    const QueueKey key = QueueKey::of(type, run.block, run.access);
    queue = queues_.try_emplace(queue, key, Slice{key});
    const std::size_t count = run.records.size() / type.bytes();
    queue->second.count += count;
    queue->second.own += own_among(added + count) - own_among(added);
    queue->second.loose.push_back(std::move(run.records));
    added += count;
    ++queue;
  }
  loose_runs_ += runs.size();
  loose_bytes_ += added * type.bytes() + runs.size() * 2 * sizeof(Buffer);
}

void BlockQueues::sort_piles_if(absl::FunctionRef<bool()> is_due) {
  if (!is_due()) return;
  const std::lock_guard sorting(sorting_);
  if (!is_due()) return;
  const std::uint32_t sweep = sweeps_;
  std::unique_lock lock(piles_mutex_);
  auto piles = std::exchange(piles_, {});
  piled_bytes_ = 0;
  lock.unlock();
  for (auto& [type, pile] : piles) {
    enqueue(type, join(type, std::move(pile.singles)),
            static_cast<double>(pile.own) / static_cast<double>(pile.count));
    piled_ -= pile.count;
  }
  sorted_for_sweep_ = sweep;
}

bool BlockQueues::should_pack(std::size_t most_bytes) const {
  return loose_bytes() > most_bytes || piled_bytes_ > most_bytes / kPiledShare;
}

// Neighbours share a page, so a sweep reads each page once, as in merging the runs of a sort.
Status BlockQueues::pack(std::size_t most_bytes) {
  sort_piles_if([&] { return piled_bytes_ > most_bytes / kPiledShare; });
  const std::lock_guard packing(packing_);
  const std::size_t bytes = loose_bytes_;
  if (bytes == 0 || loose_bytes() <= most_bytes) return {};
  const std::size_t size =
      std::clamp(std::bit_floor(most_bytes / kPagesPerPacking), kSmallestPage, kLargestPage);
  QueueKey next;
  for (bool more = true; more;) {
    if (Status status = pager_.make_room(size); !status.ok()) return status;
    more = pack_into(pager_.allocate(size), next);
  }
  const std::lock_guard lock(mutex_);
  loose_bytes_ -= std::min(bytes, loose_bytes_.load());
  return {};
}

bool BlockQueues::pack_into(const workspace::Pager::Fresh& page, QueueKey& next) {
  const std::lock_guard lock(mutex_);
  const std::size_t room = page.page.size();
  std::size_t used = 0;
  for (auto entry = queues_.lower_bound(next); entry != queues_.end(); ++entry) {
    Slice& queue = entry->second;
    next = entry->first;
    const std::size_t first = used;
    const std::size_t size = next.type.bytes();
    while (!queue.loose.empty() && used + size <= room) {
      Buffer& run = queue.loose.back();
      const std::size_t fitting = std::min(run.size(), (room - used) / size * size);
      std::memcpy(page.memory.data() + std::exchange(used, used + fitting), run.data(), fitting);
      run = run.slice(fitting, run.size() - fitting);
      if (!run.empty()) continue;
      queue.loose.pop_back();
      --loose_runs_;
    }
    if (used > first)
      queue.packed.push_back(
          {page.page, static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(used - first)});
    if (!queue.loose.empty()) return true;
    queue.loose.shrink_to_fit();
  }
  return false;
}

void BlockQueues::pace(std::size_t window_blocks) {
  const std::lock_guard lock(mutex_);
  window_blocks_ = window_blocks;
  if (!is_paced_.exchange(true)) window_.clear();
}

bool BlockQueues::allow_sweeps(std::uint32_t count, bool has_iterations) {
  const std::lock_guard lock(mutex_);
  if (sweeps_.exchange(count) == count) return false;
  window_ = {QueueKey{}};
  holds_writes_ = has_iterations;
  return is_paced_;
}

std::optional<Slice> BlockQueues::take(std::size_t most) {
  sort_piles_if([&] { return sorted_for_sweep_ != sweeps_; });
  while (true) {
    // This is read first, as another thread may move them to the queues at any moment.
    const bool had_piles = piled_ > 0;
    if (std::optional<Slice> slice = take_sorted(most)) {
      sort_piles_if([&] { return piled_bytes_ > count_ * slice->key.type.bytes() / kPiledShare; });
      return slice;
    }
    if (is_paced_ || !had_piles) return std::nullopt;
    sort_piles_if([&] { return piled_ > 0; });
  }
}

std::optional<Slice> BlockQueues::take_sorted(std::size_t most) {
  const std::lock_guard lock(mutex_);
  if (window_.empty()) return std::nullopt;
  auto queue = queues_.lower_bound(window_.front());
  if (is_paced_) {
    const bool ran_iterations = window_.back() != QueueKey{} && !window_.back().writes;
    if (queue == queues_.end() || (queue->first.writes && (ran_iterations || holds_writes_))) {
      window_.clear();
      return std::nullopt;
    }
  } else if (queue == queues_.end()) {
    if (queues_.empty()) return std::nullopt;
    queue = queues_.begin();
    window_ = {QueueKey{}};
  }
  QueueKey block = queue->first;
  block.type = {};
  if (block > window_.back()) window_.push_back(block);
  if (window_.size() > window_blocks_) window_.pop_front();
  return cut(queue, queue->first.writes ? kMostWrites : most);
}

std::vector<Slice> BlockQueues::take_loose(const placement::BlockRef& block, std::size_t most) {
  const std::lock_guard lock(mutex_);
  std::vector<Slice> slices;
  for (const Access access : {Access::kAtHome, Access::kOnCopy, Access::kFetching}) {
    QueueKey key{false,
                 access,
                 block.slot,
                 block.block,
                 {block.slot, block.calls ? RecordType::Kind::kCall : RecordType::Kind::kRead}};
    for (; key.type.carried <= kMostCarried && most > 0; ++key.type.carried) {
      const auto queue = queues_.find(key);
      if (queue == queues_.end()) continue;
      std::size_t bytes = 0;
      for (const Buffer& run : queue->second.loose) bytes += run.size();
      if (bytes == 0) continue;
      slices.push_back(cut(queue, std::min(most, bytes / key.type.bytes())));
      most -= slices.back().count;
    }
  }
  return slices;
}

Slice BlockQueues::cut(absl::btree_map<QueueKey, Slice>::iterator queue, std::size_t most) {
  Slice& rest = queue->second;
  Slice slice{rest.key, std::min(most, rest.count)};
  slice.own = rest.own * slice.count / rest.count;
  std::size_t wanted = slice.count * rest.key.type.bytes();
  while (wanted > 0 && !rest.loose.empty()) {
    Buffer& run = rest.loose.back();
    const std::size_t size = std::min(wanted, run.size());
    wanted -= size;
    if (size < run.size()) {
      slice.loose.push_back(run.slice(0, size));
      run = run.slice(size, run.size() - size);
      break;
    }
    slice.loose.push_back(std::move(run));
    rest.loose.pop_back();
    if (--loose_runs_ == 0) loose_bytes_ = 0;
  }
  while (wanted > 0) {
    Extent& extent = rest.packed.back();
    const auto size = static_cast<std::uint32_t>(std::min<std::size_t>(wanted, extent.size));
    wanted -= size;
    extent.size -= size;
    slice.packed.push_back({extent.page, extent.offset + extent.size, size});
    if (extent.size == 0) rest.packed.pop_back();
  }
  count_ -= slice.count;
  if (!slice.key.writes) iterations_ -= slice.count;
  rest.own -= slice.own;
  rest.count -= slice.count;
  if (rest.count == 0) queues_.erase(queue);
  return slice;
}

std::vector<QueueKey> BlockQueues::look_ahead(std::size_t count) {
  std::vector<QueueKey> keys;
  std::vector<workspace::Page> pages;
  std::unique_lock lock(mutex_);
  if (window_.empty()) return keys;
  std::pair last(window_.back().slot, window_.back().block);
  for (auto queue = queues_.lower_bound(window_.back()); queue != queues_.end(); ++queue) {
    if (queue->first.writes != window_.back().writes) break;
    const std::pair block(queue->first.slot, queue->first.block);
    if (std::exchange(last, block) == block) continue;
    if (keys.size() == count) break;
    keys.push_back(queue->first);
    const std::vector<Extent>& packed = queue->second.packed;
    if (keys.size() == 1 && !packed.empty()) pages.push_back(packed.back().page);
  }
  lock.unlock();
  for (const workspace::Page& page : pages) page.ask_ahead();
  return keys;
}

std::vector<std::pair<QueueKey, std::size_t>> BlockQueues::longest(std::size_t count) const {
  std::vector<std::pair<QueueKey, std::size_t>> all;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, queue] : queues_)
      if (!key.writes) all.emplace_back(key, queue.count);
  }
  count = std::min(count, all.size());
  std::ranges::partial_sort(all, all.begin() + static_cast<std::ptrdiff_t>(count), std::greater(),
                            [](const auto& entry) { return entry.second; });
  all.resize(count);
  return all;
}

}  // namespace tarn::exchange
