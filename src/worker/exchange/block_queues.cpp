#include "worker/exchange/block_queues.hpp"

#include <algorithm>
#include <ranges>

namespace tarn::exchange {
namespace {

constexpr std::size_t kMostWrites = std::size_t{1} << 18;
// A thread opens this part of what may be open, so that several can share a large pile.
constexpr std::size_t kOpeningShare = 8;
constexpr std::size_t kMostOpeningBytes = std::size_t{4} << 20;
// A paced sweep opens piles this many queues early, so that their blocks can be read ahead.
constexpr int kQueuesAhead = 48;
// Late records may keep coming, and must not keep a thread from those that are ready.
constexpr int kMostLateOpenings = 4;
// A sweep that has only just begun says little, so its rest is put at no more than this many times
// what it has taken.
constexpr double kMostTimeAhead = 2;
// A hot range may have most of a worker's records, which would make its one helper the last.
constexpr std::size_t kLeastPortions = 24;

QueueKey first_of(const Piles::Map::value_type& pile) {
  return {pile.first.writes, pile.first.access, pile.first.slot, pile.second.first_block};
}

bool may_be_given(const QueueKey& key, detail::Slot slot) {
  return !key.writes && key.access != Access::kFetching && key.slot == slot;
}

}  // namespace

BlockQueues::BlockQueues(workspace::Pager& pager, std::size_t most_bytes)
    : pager_(pager),
      most_opened_bytes_(most_bytes),
      opened_bytes_(std::make_shared<Ration<BlockQueues>>(pager, most_bytes)),
      piles_(pager, most_bytes / 2),
      put_back_(pager, most_bytes / 8),
      given_(pager, most_bytes / 8) {}

bool BlockQueues::add(const Batch& batch, std::uint64_t block_count, bool is_own) {
  const std::lock_guard lock(mutex_);
  count_ += batch.count;
  if (batch.type.is_iteration())
    most_iterations_ = std::max(most_iterations_, iterations_ += batch.count);
  const std::uint64_t given =
      may_be_given(QueueKey::of(batch.type, 0, batch.access), given_slot_) ? given_ranges_ : 0;
  paged_bytes_ += piles_.add(batch, block_count, is_own, ~given);
  if (given != 0) {
    paged_bytes_ += given_.add(batch, block_count, is_own, given);
    for_each_part(batch.type, batch.parts.bytes(), [&](const Part& part) {
      if ((given >> part.range & 1) != 0) given_count_ += part.count;
    });
  }
  return paged_bytes_ > most_opened_bytes_ / kOpeningShare;
}

Status BlockQueues::make_room() {
  Status status = pager_.make_room(most_opened_bytes_ / kOpeningShare);
  paged_bytes_ = 0;
  return status;
}

void BlockQueues::pace(std::size_t window_blocks) {
  const std::lock_guard lock(mutex_);
  window_blocks_ = window_blocks;
  if (!is_paced_.exchange(true)) window_.clear();
}

bool BlockQueues::allow_sweeps(std::uint32_t count, bool has_iterations) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(sweeps_, count) == count) return false;
  blocks_since_leave_ = 0;
  next_holds_writes_ = has_iterations;
  if (!is_sweeping()) begin_next_sweep();
  return is_paced_;
}

void BlockQueues::sweep_again() {
  const std::lock_guard lock(mutex_);
  if (!is_paced_) return;
  next_holds_writes_ = next_holds_writes_.value_or(true);
  if (!is_sweeping()) begin_next_sweep();
}

void BlockQueues::begin_next_sweep() {
  holds_writes_ = *std::exchange(next_holds_writes_, {});
  piles_.add_all(put_back_);
  began_ = std::chrono::steady_clock::now();
  opened_ranges_ = blocks_ = records_ = 0;
  most_iterations_ = iterations_;
  begin_sweep();
}

std::size_t BlockQueues::portion() const { return most_iterations_ / kLeastPortions + 1; }

BlockQueues::Progress BlockQueues::progress() const {
  const std::lock_guard lock(mutex_);
  Progress progress{most_blocks_ > 0, is_sweeping(),
                    blocks_since_leave_ / std::max<std::size_t>(most_blocks_, 1), given_slot_};
  if (!progress.is_sweeping) return progress;
  std::array<std::size_t, kMostRanges> records{};
  for (const auto& entry : piles_.all()) {
    const auto& [key, pile] = entry;
    if (key.writes || (first_of(entry) <= unopened_ && key != unfinished_)) continue;
    if (progress.slot == detail::kNoSlot) progress.slot = key.slot;
    if (!may_be_given(key, progress.slot)) continue;
    progress.ranges_ahead |= std::uint64_t{1} << pile.range();
    records[pile.range()] += pile.count;
  }
  for (const std::size_t count : records) progress.portions += (count + portion() - 1) / portion();
  const double done = std::max({1.0, static_cast<double>(std::popcount(opened_ranges_)),
                                static_cast<double>(records_) / static_cast<double>(portion()),
                                progress.portions / kMostTimeAhead});
  progress.per_portion =
      std::chrono::duration_cast<Duration>((std::chrono::steady_clock::now() - began_) / done);
  return progress;
}

std::vector<BlockQueues::Given> BlockQueues::give(detail::Slot slot, std::uint32_t range) {
  const std::lock_guard lock(mutex_);
  std::vector<Given> given;
  if (given_ranges_ != 0 && slot != given_slot_) return given;
  const auto is_given = [&](const Piles::Map::value_type& pile) {
    return may_be_given(pile.first, slot) && pile.second.range() == range;
  };
  std::size_t count = 0;
  for (PileAt pile; (pile = std::ranges::find_if(piles_.all(), is_given)) != piles_.all().end();) {
    if (count >= portion()) return given;
    const RecordType type = pile->first.type;
    Piles::Pile taken = piles_.take(pile, portion() - count);
    count += taken.count;
    given_count_ += taken.count;
    for (Piles::Sheet& sheet : taken.sheets) given.push_back({type, range, std::move(sheet)});
  }
  given_slot_ = slot;
  given_ranges_ |= std::uint64_t{1} << range;
  return given;
}

std::optional<BlockQueues::Given> BlockQueues::take_given() {
  const std::lock_guard lock(mutex_);
  if (given_.all().empty()) return std::nullopt;
  const auto pile = given_.all().begin();
  return Given{pile->first.type, pile->second.range(), given_.take(pile, 1).sheets.front()};
}

void BlockQueues::begin_sweep() {
  window_ = {QueueKey{}};
  unopened_ = unfinished_ = {};
}

Result<std::optional<Slice>> BlockQueues::take(std::size_t most) {
  Lock lock(mutex_);
  for (int late_openings = 0; !window_.empty();) {
    if (!is_paced_ && is_between_rounds_) {
      std::size_t left = rounds_left_;
      if (left == 0 || (queues_.empty() && piles_.all().empty())) break;
      if (left != kAnyRounds) rounds_left_.compare_exchange_strong(left, left - 1);
      is_between_rounds_ = false;
    }
    const auto queue = next_queue();
    const bool is_ready = queue != queues_.end();
    const auto none = piles_.all().end();
    auto pile = !is_ready || late_openings < kMostLateOpenings ? late_pile(queue) : none;
    late_openings += pile != none ? 1 : 0;
    if (pile == none) pile = next_pile(queue);
    if (pile != none) {
      if (Status status = open(lock, pile); !status.ok()) return status;
    } else if (!opening_.empty() && (!is_ready || *opening_.begin() <= queue->first)) {
      has_opened_.wait(lock);
    } else if (is_ready) {
      QueueKey block = queue->first;
      block.type = {};
      if (block > window_.back()) {
        window_.push_back(block);
        if (is_paced_) ++blocks_since_leave_, most_blocks_ = std::max(most_blocks_, ++blocks_);
      }
      while (window_.size() > window_blocks_) window_.pop_front();
      holds_writes_ |= !block.writes;
      return std::optional(cut(queue, block.writes ? kMostWrites : most));
    } else if (is_paced_) {
      next_holds_writes_ ? begin_next_sweep() : window_.clear();
    } else {
      begin_sweep();
      is_between_rounds_ = true;
    }
  }
  return std::optional<Slice>();
}

BlockQueues::Queues::iterator BlockQueues::next_queue() {
  const auto queue = queues_.lower_bound(window_.front());
  return queue == queues_.end() || may_run(queue->first) ? queue : queues_.end();
}

// What has come since its range was opened. In memory it can't join a range that has been entered,
// as a trickle would be run a few records at a time.
BlockQueues::PileAt BlockQueues::late_pile(Queues::iterator queue) const {
  const auto none = piles_.all().end();
  auto pile = piles_.all().lower_bound(window_.front());
  while (pile != none && !is_paced_ && first_of(*pile) <= window_.back()) ++pile;
  const bool is_due = pile != none && pile->first < unopened_ && may_run(pile->first) &&
                      (queue == queues_.end() || first_of(*pile) <= queue->first);
  return is_due && (queue == queues_.end() || !opened_bytes_->has_used()) ? pile : none;
}

// In memory all are opened early, so that the planner sees the longest queues.
BlockQueues::PileAt BlockQueues::next_pile(Queues::iterator queue) {
  const auto none = piles_.all().end();
  const auto pile = piles_.all().lower_bound(std::max(unopened_, window_.front()));
  if (pile == none || !may_run(pile->first)) return none;
  const QueueKey first = first_of(*pile);
  const bool is_ready = queue != queues_.end();
  const bool is_next = (!is_ready || queue->first > pile->first) &&
                       (opening_.empty() || *opening_.begin() > pile->first);
  const bool is_reached = !is_ready || queue->first >= first;
  if (!is_next && opened_bytes_->has_used(is_reached ? 1 : 2)) return none;
  for (int ahead = 0; is_paced_ && queue != queues_.end() && queue->first < first; ++queue)
    if (++ahead == kQueuesAhead || queue->first.writes != first.writes) return none;
  if (pile->first == unfinished_ && window_.back() > first) window_ = {first};
  unopened_ = unfinished_ = pile->first;
  return pile;
}

// No thread passes the pile's first block meanwhile.
Status BlockQueues::open(Lock& lock, PileAt pile) {
  const QueueKey last = pile->first;
  const QueueKey first = QueueKey::of(last.type, pile->second.first_block, last.access);
  const std::size_t size = last.type.bytes();
  const auto opening = opening_.insert(first_of(*pile));
  const std::uint32_t least_block =
      is_paced_ && window_.front() > *opening ? window_.front().block : 0;
  holds_writes_ |= !last.writes;
  opened_ranges_ |= std::uint64_t{1} << pile->second.range();
  const Piles::Pile taken =
      piles_.take(pile, std::min(most_opened_bytes_ / kOpeningShare, kMostOpeningBytes) / size + 1);
  if (last == unfinished_ && !piles_.all().contains(last))
    unfinished_ = {}, ++unopened_.type.carried;
  const std::size_t bytes = taken.count * size;
  std::shared_ptr<void> charge(
      nullptr, [opened = opened_bytes_, bytes](void*) { opened->give_back(bytes); });
  opened_bytes_->take(bytes);
  lock.unlock();

  for (const Piles::Sheet& sheet : taken.sheets)
    if (!sheet.open) sheet.page.ask_ahead();
  Status status = pager_.is_paging() ? pager_.make_room(bytes) : Status{};
  std::vector<Buffer> pages;
  for (std::size_t k = 0; k < taken.sheets.size() && status.ok(); ++k) {
    Result<Buffer> page = taken.sheets[k].hold();
    page.ok() ? pages.push_back(std::move(*page)) : void(status = page.status());
  }
  std::optional<SortedRecords> sorted;
  if (status.ok()) sorted = SortedRecords::of(last.type, pages, taken.count);
  if (sorted && first.block + sorted->runs.back().first >= taken.block_count)
    status = fault(Code::kInvalid, "a worker was sent records that its loop doesn't have");
  std::size_t run = 0;
  while (status.ok() && run < sorted->runs.size() &&
         first.block + sorted->runs[run].first < least_block)
    ++run;
  if (run > 0) put_back(first, *sorted, run, taken.block_count);

  lock.lock();
  opening_.erase(opening);
  has_opened_.notify_all();
  if (!status.ok()) return status;
  const Buffer records(std::make_shared<std::pair<Buffer, decltype(charge)>>(
                           sorted->memory.freeze(), std::move(charge)),
                       sorted->memory.bytes());
  for (auto queue = queues_.begin(); run < sorted->runs.size(); ++run, ++queue) {
    const std::size_t begin = run == 0 ? 0 : sorted->runs[run - 1].second;
    const auto [block, end] = sorted->runs[run];
    const QueueKey key = QueueKey::of(last.type, first.block + block, last.access);
    queue = queues_.try_emplace(queue, key, Slice{key});
    queue->second.count += end - begin;
    queue->second.own += taken.own * end / taken.count - taken.own * begin / taken.count;
    queue->second.runs.push_back(records.slice(begin * size, (end - begin) * size));
  }
  return {};
}

void BlockQueues::put_back(const QueueKey& first, const SortedRecords& sorted, std::size_t runs,
                           std::uint64_t block_count) {
  std::vector<std::uint32_t> blocks;
  for (const auto& [block, end] : std::span(sorted.runs).first(runs))
    blocks.resize(end, first.block + block);
  const Bytes records = sorted.memory.bytes().first(blocks.size() * first.type.bytes());
  const Buffer batch = write_batch({first.type, sorted.head, blocks, records}, first.access);
  const std::lock_guard lock(mutex_);
  paged_bytes_ += put_back_.add(*Batch::parse(batch), block_count, false);
}

std::vector<Slice> BlockQueues::take_for(const placement::BlockRef& block, std::size_t most) {
  const std::lock_guard lock(mutex_);
  std::vector<Slice> slices;
  for (const Access access : {Access::kAtHome, Access::kOnCopy, Access::kFetching}) {
    QueueKey key =
        QueueKey::of({block.slot, block.calls ? RecordType::Kind::kCall : RecordType::Kind::kRead},
                     block.block, access);
    for (; key.type.carried <= kMostCarried && most > 0; ++key.type.carried)
      if (const auto queue = queues_.find(key); queue != queues_.end())
        most -= slices.emplace_back(cut(queue, most)).count;
  }
  return slices;
}

Slice BlockQueues::cut(Queues::iterator queue, std::size_t most) {
  Slice& rest = queue->second;
  Slice slice{rest.key, std::min(most, rest.count)};
  slice.own = rest.own * slice.count / rest.count;
  for (std::size_t wanted = slice.count * rest.key.type.bytes(); wanted > 0;) {
    Buffer& run = rest.runs.back();
    const std::size_t size = std::min(wanted, run.size());
    wanted -= size;
    slice.runs.push_back(run.slice(0, size));
    size < run.size() ? void(run = run.slice(size, run.size() - size)) : rest.runs.pop_back();
  }
  count_ -= slice.count;
  records_ += slice.count;
  if (!slice.key.writes) iterations_ -= slice.count;
  rest.own -= slice.own;
  rest.count -= slice.count;
  if (rest.count == 0) queues_.erase(queue);
  return slice;
}

// It also starts to read the next pile, if that is on disk.
std::vector<QueueKey> BlockQueues::look_ahead(std::size_t count) {
  std::vector<QueueKey> keys;
  const std::lock_guard lock(mutex_);
  if (window_.empty()) return keys;
  std::pair last(window_.back().slot, window_.back().block);
  for (auto queue = queues_.lower_bound(window_.back()); queue != queues_.end(); ++queue) {
    if (queue->first.writes != window_.back().writes) break;
    const std::pair block(queue->first.slot, queue->first.block);
    if (std::exchange(last, block) == block) continue;
    if (keys.size() == count) break;
    keys.push_back(queue->first);
  }
  const auto pile = piles_.all().lower_bound(unopened_);
  if (pile == piles_.all().end() || !may_run(pile->first) || !pager_.is_paging()) return keys;
  std::size_t bytes = 0;
  for (const Piles::Sheet& sheet : pile->second.sheets | std::views::reverse) {
    if ((bytes += sheet.used) > most_opened_bytes_ / kOpeningShare) break;
    if (!sheet.open) sheet.page.ask_ahead();
  }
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
