#include "caller/loops/open_step.hpp"

#include "base/exact/modes.hpp"
#include "base/layout/overlap.hpp"
#include "caller/loops/sums.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::loops {
namespace {

using detail::Bits;

constexpr std::size_t kMostBufferedWrites = std::size_t{1} << 20;
constexpr std::size_t kMostLaterTerms = std::size_t{1} << 22;
constexpr std::size_t kMostMarkedWrites = 256;  // About what can be copied in a few microseconds.
constexpr std::size_t kMostCachedBytes = std::size_t{1} << 30;
constexpr std::size_t kSmallBlockBytes = std::size_t{32} << 10;
constexpr std::size_t kReadAheadBytes = std::size_t{4} << 20;

}  // namespace

Result<Bits> OpenStep::read(const KnownArray& array, layout::Place place) {
  Status status;
  if (holds(array)) {
    Bits value = 0;
    status = get(array, {array.layout.index_of(place), {1, 1, 1, 1}},
                 std::as_writable_bytes(std::span(&value, 1)).first(array.element_size));
    return status.ok() ? Result<Bits>(value) : status;
  }
  const Bits value = writes_.read(array, place, [&]() -> Bits {
    for (; status.ok(); status = fetch(array, place)) {
      if (const std::optional<Bits> known = read_cached(array, place)) return *known;
    }
    return 0;
  });
  if (!status.ok()) return status;
  if (later_terms_.empty()) return value;
  const auto later = later_terms_.extract({array.spec.slot, place.block, place.offset});
  if (!later) return value;
  const Bits total = add_in_turn(array.spec.type, value, later.mapped());
  writes_.assign(array.spec.slot, place, total);
  return total;
}

Buffer OpenStep::cached_block(const KnownArray& array, BlockNumber block) const {
  const auto found = cache_.find({array.spec.id, block});
  const bool is_whole =
      !holds(array) && found != cache_.end() && found->second.is_read && !found->second.only_offset;
  return is_whole ? found->second.values : Buffer();
}

std::optional<Bits> OpenStep::read_cached(const KnownArray& array, layout::Place place) {
  const auto found = cache_.find({array.spec.id, place.block});
  if (found == cache_.end()) return std::nullopt;
  Cached& cached = found->second;
  if (!cached.is_read)
    cached.is_read = chain_.note_read(step_, cached.snapshot, array.spec.id, place.block);
  return cached.is_read ? cached.find(array, place.offset) : std::nullopt;
}

// One element of a block comes by itself, and the whole block once a second is wanted.
Status OpenStep::fetch(const KnownArray& array, layout::Place place) {
  if (Status status = flush_other_handle(array); !status.ok()) return status;
  const ArrayId id = array.spec.id;
  if (cached_bytes_ > std::min(kMostCachedBytes, machine_memory_bytes() / 4)) forget_reads();
  // Only a scan in progress reads ahead.
  const auto is_whole = [&](BlockNumber block) {
    const auto found = cache_.find({id, block});
    return found != cache_.end() && !found->second.only_offset;
  };
  const bool scanning = is_whole(place.block - 1) && is_whole(place.block - 2);
  const bool alone =
      !scanning && !cache_.contains({id, place.block}) && array.shape.bytes() > kSmallBlockBytes;
  const std::size_t wanted =
      scanning ? std::clamp<std::size_t>(kReadAheadBytes / array.shape.bytes(), 1, 64) : 1;
  // What comes of such an array counts as read at once, so only blocks that can't conflict follow.
  const bool is_unrepeatable = step_.unrepeatable.contains(id);
  Boxes boxes;
  for (BlockNumber block = place.block;
       block < std::min(place.block + wanted, array.layout.block_count()); ++block) {
    if (is_unrepeatable && block > place.block && !chain_.has_read_or_overwritten(step_, id, block))
      break;
    boxes.push_back(worker::BlockBox::whole(array, block));
  }
  if (alone) boxes = {{place.block, boxes.front().lattice().at(place.offset), {1, 1, 1, 1}}};
  const auto keep = [&](const worker::BlockBox& box, Bytes contents) {
    Cached& cached = cache_[{id, box.block}];
    cached_bytes_ += contents.size() - cached.values.size();
    cached = {Buffer::copy_of(contents), alone ? std::optional(place.offset) : std::nullopt};
  };
  if (is_unrepeatable) {
    if (Status status = chain_.read(step_, array.spec.slot, boxes, keep); !status.ok())
      return forget_reads(), status;
    for (const worker::BlockBox& box : boxes) cache_.at({id, box.block}).is_read = true;
    return {};
  }
  const Result<std::uint64_t> snapshot = chain_.read_ahead(step_, array.spec.slot, boxes, keep);
  if (!snapshot.ok()) return snapshot.status();
  for (const worker::BlockBox& box : boxes) cache_.at({id, box.block}).snapshot = *snapshot;
  return {};
}

void OpenStep::forget_reads() {
  cache_.clear();
  cached_bytes_ = 0;
}

Status OpenStep::assign(const Arrays::Pointer& array, layout::Place place, Bits value) {
  if (holds(*array))
    return put(*array, {array->layout.index_of(place), {1, 1, 1, 1}},
               std::as_bytes(std::span(&value, 1)).first(array->element_size));
  if (Status status = make_room(array); !status.ok()) return status;
  if (!later_terms_.empty()) later_terms_.erase({array->spec.slot, place.block, place.offset});
  writes_.assign(array->spec.slot, place, value);
  return {};
}

Status OpenStep::add(const Arrays::Pointer& array, layout::Place place, Bits increment) {
  if (holds(*array)) {
    if (exact::current_modes() == exact::Modes::kDefault &&
        held_->add(array->spec.slot, array->layout.index_of(place),
                   workspace::term_of(array->spec.type, increment)))
      return {};
    if (Status status = held_->release(array->spec.slot); !status.ok()) return status;
  }
  if (Status status = make_room(array); !status.ok()) return status;
  // Terms are added later and elsewhere, rounding to nearest. In other modes it takes the value.
  if (workspace::is_float(array->spec.type) && exact::current_modes() != exact::Modes::kDefault) {
    const Bits widened = array->spec.type == ElementType::float32
                             ? detail::to_bits(double{detail::from_bits<float>(increment)})
                             : increment;
    if (put_off(array, place, {widened})) return {};
    const Result<Bits> value = read(*array, place);
    if (!value.ok()) return value.status();
    return assign(array, place, add_as_is(array->spec.type, *value, increment));
  }
  const Bits term = workspace::term_of(array->spec.type, increment);
  const Element element{array->spec.slot, place.block, place.offset};
  const auto* earlier = writes_.find(array->spec.slot, place);
  // The closure's increments come one after another, so each is rounded before the next. Reading
  // the element to do so would make the step depend on it, and is put off where it can be.
  if (workspace::is_float(array->spec.type) &&
      ((earlier != nullptr && !earlier->terms.empty()) || later_terms_.contains(element))) {
    if (put_off(array, place, {term})) return {};
    const Result<Bits> value = read(*array, place);
    if (!value.ok()) return value.status();
    writes_.assign(array->spec.slot, place, *value);
  }
  writes_.add(*array, place, term);
  return {};
}

bool OpenStep::put_off(const Arrays::Pointer& array, layout::Place place, TermInTurn term) {
  if (later_terms_made_ == kMostLaterTerms) return false;
  if (holds(*array) && !held_->release(array->spec.slot).ok()) return false;
  ++later_terms_made_;
  written_.try_emplace(array->spec.slot, array);
  term.modes = exact::without_traps(exact::current_modes());
  later_terms_[{array->spec.slot, place.block, place.offset}].push_back(term);
  return true;
}

// This comes before a write is buffered, so that one that fails has not been made.
Status OpenStep::make_room(const Arrays::Pointer& array) {
  written_.try_emplace(array->spec.slot, array);
  return writes_.entries().size() < kMostBufferedWrites ? Status{} : flush_buffered();
}

Status OpenStep::get(const KnownArray& array, const layout::Region& region,
                     std::span<std::byte> values) {
  if (holds(array)) {
    if (const Result<bool> got = held_->get(array.spec.slot, region, values); !got.ok() || *got)
      return got.status();
    if (Status status = held_->release(array.spec.slot); !status.ok()) return status;
  }
  if (Status status = flush_other_handle(array); !status.ok()) return status;
  if (Status status = flush_buffered(); !status.ok()) return status;
  Boxes boxes;
  for (const BlockNumber block : array.layout.blocks_in(region)) {
    const detail::Lattice box = layout::overlap_of(array.layout, block, region).in_block;
    boxes.push_back({block, box.first, box.count});
  }
  return chain_.read(step_, array.spec.slot, boxes, [&](const worker::BlockBox& box, Bytes part) {
    layout::copy(part.data(), layout::Selection::packed(box.count), values.data(),
                 {region.extents, layout::overlap_of(array.layout, box.block, region).in_region},
                 array.element_size);
  });
}

Status OpenStep::put(const KnownArray& array, const layout::Region& region, Bytes values) {
  if (holds(array)) return held_->put(array.spec.slot, region, values);
  if (Status status = chain_.check_room(step_, values.size()); !status.ok()) return status;
  if (Status status = flush_buffered(); !status.ok()) return status;
  Operation::Writes writes;
  for (const BlockNumber block : array.layout.blocks_in(region)) {
    const layout::Overlap overlap = layout::overlap_of(array.layout, block, region);
    const MutableBuffer packed(overlap.size() * array.element_size);
    layout::copy(values.data(), {region.extents, overlap.in_region}, packed.data(),
                 layout::Selection::packed(overlap.in_block.count), array.element_size);
    writes.blocks.push_back({.slot = array.spec.slot,
                             .block = block,
                             .box = workspace::BoxWrite{overlap.in_block.first,
                                                        overlap.in_block.count, packed.freeze()}});
  }
  return run_now({std::move(writes)}).status();
}

Result<worker::Outcome> OpenStep::run(Operation operation, const Revise& revise) {
  if (Status status = flush(); !status.ok()) return status;
  return run_now(std::move(operation), revise);
}

Status OpenStep::flush() {
  const Status status = held_ ? held_->flush() : Status{};
  return status.ok() ? flush_buffered() : status;
}

// An array that has grown has a new handle, which must not miss what the old one has written.
Status OpenStep::flush_other_handle(const KnownArray& array) {
  return held_ && held_->holds_id(array.spec.id) ? held_->flush() : Status{};
}

Status OpenStep::flush_buffered() {
  if (Status status = flush_writes(); !status.ok()) return status;
  while (!later_terms_.empty()) {
    Operation::Sums sums{std::get<0>(later_terms_.begin()->first)};
    for (const auto& [element, terms] : later_terms_)
      if (const auto [slot, block, offset] = element; slot == sums.slot)
        sums.terms[block][offset] = terms;
    const Slot done = sums.slot;
    if (Status status = run_now({std::move(sums)}).status(); !status.ok()) return status;
    absl::erase_if(later_terms_,
                   [&](const auto& entry) { return std::get<0>(entry.first) == done; });
  }
  return {};
}

// A few buffered writes are cheaper to copy than to pass on.
Result<OpenStep::Mark> OpenStep::mark() {
  if (Status status = held_ ? held_->flush() : Status{}; !status.ok()) return status;
  std::size_t buffered = writes_.entries().size();
  for (const auto& [element, terms] : later_terms_) buffered += terms.size();
  if (buffered > kMostMarkedWrites) {
    if (Status status = flush(); !status.ok()) return status;
  }
  return Mark{chain_.savepoint(step_), writes_, later_terms_};
}

void OpenStep::roll_back(Mark mark) {
  if (held_) held_->drop_all();
  writes_ = std::move(mark.writes);
  later_terms_ = std::move(mark.later_terms);
  if (chain_.roll_back(step_, std::move(mark.savepoint))) forget_reads();
}

Status OpenStep::flush_writes() {
  if (writes_.entries().empty()) return {};
  workspace::Outbox outbox;
  for (const auto& entry : writes_.entries()) outbox.add(*written_.at(entry.slot), entry, 0);
  Status status = run_now({Operation::Writes{outbox.take()}}).status();
  if (status.ok()) writes_.clear();
  return status;
}

Result<worker::Outcome> OpenStep::run_now(Operation operation, const Revise& revise) {
  if (Status status = held_ ? held_->flush_before(operation) : Status{}; !status.ok())
    return status;
  Result<worker::Outcome> outcome = chain_.run(step_, std::move(operation), revise);
  if (!outcome.ok()) return outcome;
  if (held_) held_->note_run(*outcome);
  absl::erase_if(cache_, [&](const auto& entry) {
    const bool stale = outcome->arrays_written.contains(entry.first.first);
    if (stale) cached_bytes_ -= entry.second.values.size();
    return stale;
  });
  return outcome;
}

}  // namespace tarn::loops
