#include "worker/execute/record_runner.hpp"

#include "history/use.hpp"
#include "worker/execute/frames.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/execute/value_space.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

using detail::context;
using exchange::RecordType;
using exchange::Word;
using Purpose = RecordRunner::Listing::Purpose;

constexpr double kTurnNs = 300e3;
constexpr std::size_t kTurnUntimed = 64;
constexpr double kMostRecordGrowth = 2;
constexpr std::size_t kFewestJudged = 64;
// Each move carries and repeats all earlier reads. Past this many, it is cheaper to wait for
// values, unless their blocks must be read from a disk in order.
constexpr std::uint32_t kMostCarriedInMemory = 3;
// A call's result is carried as values, of which the first has its size in its tag's low bits.
constexpr Word kResultSizeMask = 255;
constexpr Word kCallSalt = 0x2545f491;

std::uint32_t values_for(std::size_t result_bytes) {
  return std::max<std::uint32_t>(1, (result_bytes + sizeof(Bits) - 1) / sizeof(Bits));
}

std::uint64_t wide_at(const Word* words) {
  std::uint64_t wide = 0;
  std::memcpy(&wide, words, sizeof wide);
  return wide;
}

}  // namespace

RecordRunner::RecordRunner(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      ambient_(thread.ambient()),
      outbox_(thread.record_outbox()),
      record_ns_(thread.executor().site(launch_.kernel(), 0).body_ns) {
  if (launch_.pieces() == nullptr) return;
  list_.code =
      detail::IndexCode::of(launch_.pieces()->layout().spec().extents, exchange::kMostHintBits);
  hint_mask_ = (1U << list_.code.spare_bits) - 1;
  hint_drop_ = std::max(0, kOffsetBits - list_.code.spare_bits);
}

// Most loops never need this.
void RecordRunner::prepare() {
  const Slot slots = launch_.message().slots;
  const layout::Layout& loop = launch_.pieces()->layout();
  targets_.resize(slots);
  left_.resize(kMostInTurn);
  for (const workspace::ArraySpec& array : launch_.workspace().spec().arrays) {
    targets_[array.slot].is_logged = array.layout == loop.spec() && !loop.is_cyclic();
    is_beyond_memory_ |= launch_.is_on_disk(array.slot);
  }
  empty_tables_.assign(slots, launch_.blocks().empty_table());
  list_.allocations = &globals::heap::allocations;
  if (launch_.kernel().value_size > 0) {
    values_ = space_for_values(launch_.kernel(), 2 * kMostInTurn + detail::staged::kGroup);
    iterations_.resize(2 * kMostInTurn);
    list_.values = values_.data();
    list_.iterations = iterations_.data();
  }
}

Word* RecordRunner::space_for(std::size_t words) {
  constexpr std::size_t kWidest = RecordType{.carried = exchange::kMostCarried}.words();
  const std::size_t bytes = (words + (detail::RecordList::kAhead + 1) * kWidest) * sizeof(Word);
  if (!space_ || space_->bytes().size() < bytes) space_.emplace(std::bit_ceil(bytes));
  return reinterpret_cast<Word*>(space_->data());
}

void RecordRunner::begin(Listing listing, std::size_t count) {
  if (targets_.empty()) prepare();
  listing_ = std::move(listing);
  count_ = count;
  shipped_ = 0;
  taken_ns_ = 0;
  slept_ = {};
  is_rerun_ = false;
  const bool is_queued = listing_.purpose == Purpose::kQueued;
  logs_ = listing_.purpose == Purpose::kScout ||
          (is_queued && misses_often_[std::min<std::size_t>(listing_.type.carried, 2)]);
  own_block_ = is_queued ? kNoBlock : listing_.block.value_or(kNoBlock);
  absent_.clear();
  list_.words = is_queued ? listing_.type.words() : RecordType{}.words();
  list_.block = reinterpret_cast<std::uintptr_t>(space_->data());
  list_.hint_scale = list_.stream_end = 0;
  if (!listing_.contents.empty() && listing_.type.kind == RecordType::Kind::kRead) {
    const workspace::OpenArray& array = *launch_.blocks().view(listing_.type.slot)->array;
    list_.block = reinterpret_cast<std::uintptr_t>(listing_.contents.data());
    list_.hint_shift = workspace::low_shift(array, *listing_.block) >> hint_drop_;
    list_.hint_mask = exchange::offset_mask(array) >> hint_drop_;
    list_.hint_scale = array.element_size << hint_drop_;
    // Dependent reads mostly fall near the first, so the block is brought in ahead of the records.
    list_.stream = list_.block;
    if (listing_.streams) list_.stream_end = list_.block + listing_.contents.size();
  }
  start_list(count);
}

void RecordRunner::start_list(std::size_t count) {
  list_.next = reinterpret_cast<const Word*>(space_->data());
  end_ = list_.next + count * list_.words;
  filtered_below_ = std::numeric_limits<Index>::max();
  has_list_ = true;
}

bool RecordRunner::run_some() {
  if (!has_list_) return false;
  const double began_ns = launch_.age_ns();
  const Duration slept_before = history::Waiting::total;
  std::size_t most = listing_.purpose == Purpose::kScout ? kMostInTurn
                     : record_ns_.measured()
                         ? static_cast<std::size_t>(kTurnNs / record_ns_.value()) + 1
                         : kTurnUntimed;
  // A stage would read the block unseen. So one call goes first, and most often shows that it is
  // read.
  if (has_unread_block() && list_.next == reinterpret_cast<const Word*>(space_->data())) most = 1;
  const bool is_staged = !has_unread_block() && thread_.staged().wants_turn();
  if (is_staged) most = (most + detail::staged::kBatch - 1) & -detail::staged::kBatch;
  if (launch_.lowest_failure() < filtered_below_) drop_after_failure();
  list_.end = list_.next +
              std::min<std::size_t>(std::min(most, kMostInTurn) * list_.words, end_ - list_.next);
  if (is_staged) thread_.fibers().start({.kind = FiberState::Kind::kStaged});
  tables_ = launch_.blocks().tables();
  const bool is_blind = logs_ || list_.words > RecordType{}.words();
  list_.tables = is_blind ? empty_tables_.data() : tables_;
  const Word* const first = list_.next;
  left_end_ = left_.data();
  while (list_.next != list_.end && !launch_.is_over() && thread_.fibers().has_room() &&
         launch_.lowest_failure() == filtered_below_) {
    context.index = {};
    thread_.fibers().start({.kind = FiberState::Kind::kRecords, .targets = targets_.data()});
    scouted_from_ = nullptr;
    thread_.replies().resume_ready();
  }
  thread_.outcome().iterations += (list_.next - first) / list_.words - (left_end_ - left_.data());
  if (thread_.sealer().is_noting()) note_finished(first);
  taken_ns_ += launch_.age_ns() - began_ns;
  slept_ += history::Waiting::total - slept_before;
  if (list_.next == end_) end_list();
  return true;
}

// One that is suspended will have ended here by the time that it is sealed.
void RecordRunner::note_finished(const Word* first) {
  const Word* const* left = left_.data();
  for (const Word* record = first; record != list_.next; record += list_.words) {
    if (left != left_end_ && *left == record) {
      ++left;
    } else {
      const std::uint64_t word = wide_at(record);
      thread_.sealer().note_finished({&word, 1});
    }
  }
  TARN_CHECK(left == left_end_);
}

void RecordRunner::end_list() {
  has_list_ = false;
  if (listing_.purpose != Purpose::kQueued) return;
  const std::size_t missed = missed_.size() / list_.words;
  if (!is_rerun_ && count_ >= kFewestJudged)
    misses_often_[std::min<std::size_t>(listing_.type.carried, 2)] =
        3 * (logs_ ? shipped_ : missed) > count_;
  if (missed > 0) {
    std::copy(missed_.begin(), missed_.end(), space_for(missed_.size()));
    missed_.clear();
    logs_ = is_rerun_ = true;
    return start_list(missed);
  }
  listing_.contents = {};
  record_ns_.add_time(taken_ns_ / static_cast<double>(count_), kMostRecordGrowth);
  launch_.exchange().records_run += static_cast<std::int64_t>(count_);
  launch_.exchange().records_ns += static_cast<std::int64_t>(taken_ns_);
  launch_.exchange().records_awake_ns += static_cast<std::int64_t>(taken_ns_) - slept_.count();
}

void RecordRunner::drop_after_failure() {
  filtered_below_ = launch_.lowest_failure();
  auto* const first = reinterpret_cast<Word*>(space_->data());
  Word* kept = first;
  for (const Word* record = list_.next; record != end_; record += list_.words) {
    if (launch_.pieces()->layout().position_of(list_.code.index_in(wide_at(record))) >=
        filtered_below_)
      continue;
    std::memmove(kept, record, list_.words * sizeof(Word));
    kept += list_.words;
  }
  list_.next = first;
  end_ = kept;
}

void RecordRunner::fold() {
  const auto count = static_cast<Index>(std::exchange(list_.results, 0));
  if (count == 0 || launch_.has_failed()) return;
  if (launch_.kernel().ordered) {
    const auto* values = static_cast<const std::byte*>(list_.values);
    for (Index k = 0; k < count; ++k) {
      const Point4 index = list_.code.index_in(static_cast<std::uint64_t>(list_.iterations[k])
                                               << list_.code.spare_bits);
      thread_.ordered_values().send(launch_.pieces()->layout().position_of(index),
                                    values + k * launch_.kernel().value_size);
    }
    return;
  }
  Partial partial;
  launch_.kernel().fold(launch_.state(), list_.values,
                        {list_.code.lattice(), 0, count, list_.iterations}, partial.bytes);
  thread_.partials().add(std::move(partial));
}

// An abandoned iteration comes back here with a jump, and the list goes on with the next. Returning
// from a function after such a jump would cost a mispredicted branch for each.
[[gnu::noipa]] void RecordRunner::drive(RecordRunner& self) {
  __builtin_setjmp(self.exit_.data());
  if (MathError::is_one(errno)) errno = 0;  // The abandoned iteration will set it again.
  self.thread_.ambient().begin();
  self.launch_.kernel().run_records(self.launch_.state(), self.list_);
  self.thread_.ambient().end();
}

bool RecordRunner::serve(const View& view, BlockNumber block, std::uint64_t place, const void* from,
                         Bits& value) {
  const Slot slot = view.array->spec.slot;
  const std::size_t carried = (list_.words - 2) / 3;
  if (list_.reads < carried) {
    const Word* entry = running() + 2 + 3 * list_.reads;
    if (entry[0] != tag_of(slot, block, place)) [[unlikely]] {
      stay();
      return false;
    }
    if (++list_.reads == carried && !logs_) context.tables = tables_;
    thread_.sealer().note_carried(slot);
    value = wide_at(entry + 1);
    return true;
  }
  if (list_.reads == kStaying) return false;
  const bool is_scouted = listing_.purpose == Purpose::kScout && slot == listing_.type.slot &&
                          listing_.type.kind == RecordType::Kind::kRead &&
                          !is_own_block(slot, block);
  if ((is_scouted || (view.shifted[block] == 0 && lacks(view, block))) && may_leave(from)) {
    if (is_scouted) scouted_from_ = from;
    leave_for(RecordType::Kind::kRead, slot, block, place);
  }
  if (view.shifted[block] == 0) return false;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): as in an inlined read.
  const auto* address =
      reinterpret_cast<const std::byte*>(view.shifted[block] + place * view.array->element_size);
  value = view.array->load(address, 0);
  note_read(slot, block, place, value);
  return true;
}

void RecordRunner::note_read(Slot slot, BlockNumber block, std::uint64_t place, Bits value) {
  if (!logs_ || list_.reads == kStaying) return;
  if (list_.reads == exchange::kMostCarried) return stay();
  Word* entry = logged_.data() + 3 * list_.reads++;
  entry[0] = tag_of(slot, block, place);
  std::memcpy(entry + 1, &value, sizeof value);
}

// Whether it is better to go to a block that is not at hand. If not, it may bring the block.
bool RecordRunner::lacks(const View& view, BlockNumber block) {
  const workspace::BlockKey key{view.array->spec.slot, block};
  if (listing_.purpose == Purpose::kInPlace || is_own_block(key.first, block)) return false;
  if (listing_.purpose == Purpose::kProbe) return true;
  const bool is_scattered = listing_.purpose == Purpose::kQueued && key.first == listing_.type.slot;
  const bool came_for_it = is_scattered && block == listing_.block && !listing_.contents.empty();
  if (is_scattered && !came_for_it && (logs_ || std::ranges::count(absent_, block) > 0))
    return true;

  const InRuntime in_runtime;
  if (came_for_it) launch_.blocks().take(key, listing_.contents);
  if (launch_.blocks().bring(key)) {
    thread_.reads().note(key, true);
    return false;
  }
  const std::optional<NodeId> home = launch_.blocks().home_of(key);
  if (!home) return false;
  const bool is_own = home == launch_.host().self.node;
  if (is_own && !launch_.is_on_disk(key.first)) return false;
  // The sweep has passed it, so another will have to read it again.
  if (is_own && is_scattered && block < listing_.block)
    launch_.workspace().page_of(key).note_missed();
  if (is_scattered && absent_.size() < absent_.capacity()) absent_.push_back(block);
  return is_own || is_scattered || !thread_.reads().has_earned_copy(view, block);
}

// The same for a call, which may not read it.
bool RecordRunner::is_far(const View& view, BlockNumber block) {
  const workspace::BlockKey key{view.array->spec.slot, block};
  const InRuntime in_runtime;
  if (launch_.blocks().hold_at_once(key).empty())
    return launch_.blocks().home_of(key) &&
           (!launch_.blocks().reads_itself(key) || launch_.is_on_disk(key.first));
  return logs_ && listing_.purpose == Purpose::kQueued && key.first == listing_.type.slot;
}

bool RecordRunner::has_unread_block() const {
  return listing_.type.kind == RecordType::Kind::kCall && !listing_.contents.empty() &&
         launch_.blocks().view(listing_.type.slot)->find(*listing_.block) == nullptr;
}

RecordRunner::CallPlace RecordRunner::place_call(const View& view, BlockNumber block,
                                                 std::uint64_t place, const void* from) {
  const Slot slot = view.array->spec.slot;
  const Word tag = tag_of(slot, block, place) * kCallSalt & ~kResultSizeMask;
  if (list_.reads < (list_.words - 2) / 3) {
    if ((running()[2 + 3 * list_.reads] & ~kResultSizeMask) == tag) return CallPlace::kCarried;
    stay();
  }
  const bool is_first = list_.reads != kStaying;
  const bool is_awaited =
      listing_.type.kind == RecordType::Kind::kCall && slot == listing_.type.slot;
  const bool has_come =
      is_awaited && listing_.purpose == Purpose::kQueued && block == listing_.block;
  // Beyond memory, every call goes to its block as a record.
  const bool is_later = is_beyond_memory_ && !has_come && thread_.scout().may_ship_calls() &&
                        (listing_.purpose == Purpose::kQueued ||
                         (listing_.purpose == Purpose::kScout && !is_awaited));
  const bool ships =
      is_later ? is_first && view.find(block) == nullptr && is_far(view, block)
      : listing_.purpose == Purpose::kProbe
          ? thread_.scout().may_ship_calls()
          : listing_.purpose == Purpose::kScout && is_awaited && thread_.scout().ships_next_call();
  if (is_first && ships && !is_own_block(slot, block) && may_leave(from))
    leave_for(RecordType::Kind::kCall, slot, block, place);
  mark_.reset();
  if (is_beyond_memory_ && list_.reads != kStaying && context.written == 0)
    mark_ = {list_.reads, tag};
  stay();
  if (is_first && is_later && view.find(block) != nullptr) return CallPlace::kAtItsBlock;
  if (!is_first || !has_come) return CallPlace::kAsUsual;
  if (listing_.contents.empty()) return CallPlace::kFetching;
  if (view.find(block) == nullptr) {
    const InRuntime in_runtime;
    thread_.reads().take_if_read(view, block, listing_.contents);
  }
  return CallPlace::kAtItsBlock;
}

void RecordRunner::give_carried_result(std::vector<std::byte>& result) {
  thread_.sealer().spoil();  // Nobody here knows what the call has read.
  const Word* entry = running() + 2 + 3 * list_.reads;
  const std::uint32_t count = values_for(entry[0] & kResultSizeMask);
  result.resize(std::max(result.size(), count * sizeof(Bits)));
  for (std::uint32_t k = 0; k < count; ++k)
    std::memcpy(&result[k * sizeof(Bits)], entry + 3 * k + 1, sizeof(Bits));
  list_.reads += count;
  if (list_.reads == (list_.words - 2) / 3 && !logs_) context.tables = tables_;
}

// The call will not be made again, so it must have done nothing but give its result.
void RecordRunner::note_result(CallMark mark, Bytes result) {
  const std::uint32_t count = values_for(result.size());
  if (context.written != 0 || errno != 0 || result.size() > kResultSizeMask ||
      mark.reads + count > exchange::kMostCarried)
    return;
  list_.reads = mark.reads;
  if (!logs_) return;
  context.tables = list_.tables;
  for (std::size_t at = 0; at < count * sizeof(Bits); at += sizeof(Bits)) {
    Word* entry = logged_.data() + 3 * list_.reads++;
    std::fill_n(entry, 3, 0);
    if (at == 0) entry[0] = mark.tag | static_cast<Word>(result.size());
    std::copy_n(result.data() + at, std::min(sizeof(Bits), result.size() - at),
                reinterpret_cast<std::byte*>(entry + 1));
  }
}

bool RecordRunner::may_leave(const void* from) {
  const bool is_plain = globals::heap::allocations == list_.allocations_before &&
                        (from == bare_[0] || from == bare_[1] || is_bare(from));
  return (is_plain || (is_beyond_memory_ && holds_only_own_memory())) && ambient_.may_move();
}

// A write to a static is looked for first, as that may now point to the memory.
bool RecordRunner::holds_only_own_memory() {
  if (thread_.fibers().has_exception() || !owned_.are_all()) return false;
  const InRuntime in_runtime;
  statics::check_for_writes(launch_);
  return !launch_.is_over() && !ambient::Descriptors::of_this_thread().has_any_open();
}

// The frame must be the kernel's own, with the whole body inlined.
[[gnu::noinline]] bool RecordRunner::is_bare(const void* from) {
  const InRuntime in_runtime;
  const auto [entry, is_new] = examined_.try_emplace(from, false);
  if (is_new) entry->second = is_bare_frame(from, reinterpret_cast<const void*>(&drive));
  if (entry->second) bare_ = {from, bare_[0]};
  return entry->second;
}

void RecordRunner::stay() {
  list_.reads = kStaying;
  context.tables = tables_;
}

void RecordRunner::detach() {
  stay();
  ++detached_;
}

// It returns only if the iteration would gain nothing by the move.
void RecordRunner::leave_for(RecordType::Kind kind, Slot slot, BlockNumber block,
                             std::uint64_t place) {
  const RecordType type{slot, kind, static_cast<std::uint16_t>(list_.reads)};
  const Word* const record = running();
  if (logs_) [[likely]] {
    const std::size_t words = list_.words;
    if (listing_.purpose == Purpose::kQueued && type.words() == words) return stay();
    if (kind == RecordType::Kind::kRead && type.carried > kMostCarriedInMemory &&
        listing_.purpose == Purpose::kQueued && !launch_.is_on_disk(slot))
      return stay();
    Word* out = outbox_.add(type, static_cast<std::uint32_t>(block));
    put_header(out, place);
    if (type.carried > 0) {
      std::copy(record + 2, record + words, out + 2);
      std::copy(logged_.data() + words - 2, logged_.data() + type.words() - 2, out + words);
    }
    ++shipped_;
  } else {
    const InRuntime in_runtime;
    if (listing_.purpose == Purpose::kProbe) {
      thread_.scout().note_probed(wide_at(record), type.block(static_cast<std::uint32_t>(block)));
    } else {
      missed_.insert(missed_.end(), record, list_.next);
    }
  }
  owned_.free_all();
  thread_.writes().drop_all();
  leave();
}

void RecordRunner::leave() {
  *left_end_++ = running();
  __builtin_longjmp(exit_.data(), 1);
}

}  // namespace tarn::worker
