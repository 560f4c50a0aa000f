#include "worker/execute/queue_scan.hpp"

#include <numeric>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

using exchange::RecordType;
using exchange::Word;
using placement::Access;

// A slice can't be moved to another worker, so it must not take long.
constexpr double kSliceNs = 3e6;
constexpr std::size_t kUntimedSlice = 64;
constexpr std::size_t kLargestSlice = 1 << 15;
constexpr std::size_t kMostSweptAhead = 4;  // And one for each thread.

constexpr std::size_t kLineBytes = 64;
constexpr int kPageBits = 12;  // Reads are in order of this many elements.
constexpr std::size_t kMostBuckets = 1024;
// With a record for this many bytes of a block, reading all of it in order beats missing the cache.
constexpr std::size_t kBytesPerRead = 256;
constexpr std::size_t kBytesPerCall = 16 << 10;

Word word_at(const std::byte* record) { return detail::unpack<Word>(record); }

Status writes_fit_no_block() {
  return fault(Code::kInvalid, "a worker was sent writes that fit no block");
}

template <class Value>
bool store(Bytes records, const workspace::DenseWrites& into, std::uint32_t shift,
           std::uint32_t mask, std::size_t elements) {
  constexpr std::size_t kSize = RecordType{.kind = RecordType::Kind::kWrite}.bytes();
  constexpr std::size_t kAhead = 16 * kSize;
  std::byte* const values = into.values();
  detail::Mark* const marks = into.marks();
  for (std::size_t at = 0; at < records.size(); at += kSize) {
    if (at + kAhead < records.size())
      __builtin_prefetch(values + ((word_at(&records[at + kAhead]) - shift) & mask) * sizeof(Value),
                         1);
    const std::uint32_t offset = (word_at(&records[at]) - shift) & mask;
    if (offset >= elements) return false;
    std::memcpy(values + offset * sizeof(Value), &records[at + sizeof(Word)], sizeof(Value));
    marks[offset] = detail::Mark::kWritten;
  }
  return true;
}

}  // namespace

QueueScan::QueueScan(ThreadScheduler& thread) : thread_(thread), launch_(thread.launch()) {}

std::size_t QueueScan::slice_size() const {
  const placement::Average& record_ns = thread_.records().record_ns();
  if (!record_ns.measured()) return kUntimedSlice;
  return std::min({static_cast<std::size_t>(kSliceNs / record_ns.value()) + 1, kLargestSlice,
                   launch_.working_bytes() / 64 + 1});
}

bool QueueScan::advance() {
  if (awaits_copy_) return false;
  if (!slice_) {
    if (launch_.exchange().queues().is_paced() && std::exchange(has_run_, false)) {
      // Its records may still join this sweep, and the pager knows best which blocks to keep.
      thread_.record_outbox().send_iterations();
      launch_.blocks().unpin();
    }
    if (!(slice_ = launch_.exchange().take(slice_size()))) return false;
    if (block() != last_block_ && !slice_->key.type.is_listed()) read_ahead();
  }
  if (!slice_->key.writes && slice_->key.access != Access::kFetching && !get_block()) return true;
  const workspace::OpenArray& array = *launch_.blocks().view(block().first)->array;
  if (slice_->key.type.kind == RecordType::Kind::kValue) {
    thread_.ordered_values().receive(*slice_);
  } else if (slice_->key.type.is_listed()) {
    list_writes(array);
  } else {
    slice_->key.writes ? write(array) : run(array);
  }
  has_run_ = true;
  last_block_ = block();
  slice_.reset();
  return true;
}

void QueueScan::read_ahead() {
  const std::size_t fitting =
      launch_.all_working_bytes() / 2 / launch_.blocks().view(block().first)->array->shape.bytes();
  for (const exchange::QueueKey& next : launch_.exchange().queues().look_ahead(
           slice_->key.writes ? 1 : std::min(kMostSweptAhead + launch_.threads(), fitting))) {
    if (next.writes || next.access == Access::kFetching) continue;
    if (launch_.blocks().reads_itself({next.slot, next.block})) {
      launch_.blocks().ask_ahead({next.slot, next.block});
    } else if (launch_.blocks().hold_at_once({next.slot, next.block}).empty()) {
      launch_.blocks().fetch_copy({next.slot, next.block},
                                  launch_.exchange().source_of(next.type.block(next.block)),
                                  [](const Buffer&) {});
    }
  }
}

// False if it is yet to come, or the launch has been given up.
bool QueueScan::get_block() {
  const workspace::BlockKey key = block();
  if (contents_.empty()) contents_ = launch_.blocks().hold_at_once(key);
  if (!contents_.empty()) return true;
  if (launch_.blocks().reads_itself(key)) {
    const Result<Buffer> held = launch_.blocks().hold(key);
    if (held.ok()) contents_ = *held;
    return held.ok();
  }
  awaits_copy_ = true;
  const auto copy = std::make_shared<Buffer>();
  launch_.blocks().fetch_copy(
      key, launch_.exchange().source_of(slice_->key.type.block(slice_->key.block)),
      [copy, wake = thread_.later([this, copy](ThreadScheduler&) {
        contents_ = std::move(*copy);
        awaits_copy_ = false;
      })](Buffer contents) {
        *copy = std::move(contents);
        wake();
      });
  return false;
}

void QueueScan::write(const workspace::OpenArray& array) {
  if (launch_.has_failed()) return;
  const Result<workspace::DenseWrites> dense = launch_.writes().dense_writes(block());
  if (!dense.ok()) return;
  const std::uint32_t shift = workspace::low_shift(array, block().second);
  bool fits = true;
  with_element_type(array.spec.type, [&](auto value) {
    for (const Buffer& run : slice_->runs)
      fits &= store<decltype(value)>(run.bytes(), *dense, shift, exchange::offset_mask(array),
                                     array.shape.elements());
  });
  if (!fits) return launch_.give_up(writes_fit_no_block());
  launch_.writes().note_arrival(slice_->count);
}

void QueueScan::list_writes(const workspace::OpenArray& array) {
  if (launch_.has_failed()) return;
  const std::uint32_t shift = workspace::low_shift(array, block().second);
  const std::uint32_t mask = exchange::offset_mask(array);
  workspace::BlockWrites writes{.slot = block().first, .block = block().second};
  workspace::Increments increments(array.shape);
  for (const Buffer& run : slice_->runs) {
    for (const std::byte *at = run.data(), *end = at + run.size(); at != end;) {
      const std::uint32_t offset = (detail::unpack<Word>(at) - shift) & mask;
      const auto bits = detail::unpack<Bits>(at);
      if (slice_->key.type.kind == RecordType::Kind::kIncrement) {
        increments.list(offset, bits);
      } else {
        writes.assignments.offsets.push_back(offset);
        writes.assignments.values.push_back(bits);
        writes.assignments.iterations.push_back(detail::unpack<Index>(at));
      }
    }
  }
  writes.increments = increments.take();
  if (!writes.fit(array)) return launch_.give_up(writes_fit_no_block());
  thread_.outcome().groups_written.insert(array.layout.group_of(writes.block));
  thread_.outcome().arrays_written.insert(array.spec.id);
  if (Status status = launch_.writes().keep(std::move(writes), slice_->count); !status.ok())
    launch_.give_up(std::move(status));
}

template <class BucketOf>
void QueueScan::sort(const workspace::OpenArray& array, std::size_t buckets, BucketOf bucket_of) {
  RecordRunner& runner = thread_.records();
  const RecordType type = slice_->key.type;
  const std::uint32_t shift = workspace::low_shift(array, block().second);
  const auto bucket = [=, offset_in = runner.hint_reader(shift, exchange::offset_mask(array))](
                          const std::byte* record) {
    return std::min<std::size_t>(bucket_of(offset_in(word_at(record))), buckets - 1);
  };
  Word* const out = runner.space_for(slice_->count * type.words());
  starts_.assign(buckets, 0);
  std::uint32_t* const starts = starts_.data();
  exchange::with_words(type.words(), [&](auto words) {
    const std::size_t size = words * sizeof(Word);
    for (const Buffer& run : slice_->runs)
      for (const std::byte *at = run.data(), *end = at + run.size(); at != end; at += size)
        ++starts[bucket(at)];
    std::exclusive_scan(starts, starts + buckets, starts, 0U);
    for (const Buffer& run : slice_->runs)
      for (const std::byte *at = run.data(), *end = at + run.size(); at != end; at += size)
        std::memcpy(out + starts[bucket(at)]++ * words, at, words * sizeof(Word));
  });
}

void QueueScan::run(const workspace::OpenArray& array) {
  const RecordType type = slice_->key.type;
  const std::size_t bytes = array.shape.bytes();
  if (!contents_.empty() && type.kind == RecordType::Kind::kCall) {
    thread_.reads().take_if_read(*launch_.blocks().view(block().first), block().second, contents_);
  } else if (!contents_.empty()) {
    launch_.blocks().take(block(), contents_);
    thread_.reads().note(block(), true);
  }
  if (type.kind == RecordType::Kind::kRead && thread_.staged().is_in_use()) {
    // A batch has many misses of the cache under way at once, so its order doesn't matter.
    auto* out =
        reinterpret_cast<std::byte*>(thread_.records().space_for(slice_->count * type.words()));
    for (const Buffer& run : slice_->runs) out = std::copy_n(run.data(), run.size(), out);
  } else if (type.kind == RecordType::Kind::kRead) {
    sort(array, (array.shape.elements() >> kPageBits) + 1,
         [](std::uint32_t offset) { return offset >> kPageBits; });
  } else {
    // A call reads around its element, and mostly further along the slow axes, of which a block has
    // less. So calls overlap most when they are in order of the fast axes first.
    const auto per_line = static_cast<std::uint32_t>(kLineBytes / array.element_size);
    const auto row = static_cast<std::uint32_t>(array.spec.layout.block[3]);
    const auto rows = static_cast<std::uint32_t>(array.spec.layout.block[2]);
    const std::size_t places = (row + per_line - 1) / per_line * rows;
    const auto coarseness = std::bit_width((places - 1) / std::min(kMostBuckets, slice_->count));
    sort(array, (places >> coarseness) + 1, [=](std::uint32_t offset) {
      return (offset % row / per_line * rows + offset / row % rows) >> coarseness;
    });
    // These are loads, because a processor drops most of a long run of prefetches.
    if (block() != last_block_ && slice_->count * kBytesPerCall >= bytes)
      for (std::size_t line = 0; line < contents_.size(); line += kLineBytes)
        static_cast<void>(*static_cast<const volatile std::byte*>(contents_.data() + line));
  }
  thread_.records().begin(
      {RecordRunner::Listing::Purpose::kQueued, type, block().second, std::exchange(contents_, {}),
       slice_->count * kBytesPerRead >= bytes, slice_->own},
      slice_->count);
}

}  // namespace tarn::worker
