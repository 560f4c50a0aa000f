#include "worker/execute/staged_runner.hpp"

#include <numeric>

#include "worker/execute/batch_places.hpp"
#include "worker/execute/guard_page.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::detail::staged {
constinit thread_local Iteration iteration;
}

namespace tarn::worker {
namespace {

namespace staged = detail::staged;
using exchange::RecordType;
using exchange::Word;
using staged::kBatch;
using staged::kStages;
using Event = staged::Kind;

constexpr double kLongestStagedNs = 40e3;  // A batch can't be interrupted.
constexpr std::uint32_t kLongestBackoff = 1024;
constexpr std::size_t kListedPerEnded = 4;  // Any more, and a pass is not worth its time.
constexpr std::size_t kWidestRecord = RecordType{.carried = kStages - 1}.words();

[[gnu::noipa]] bool call_stage_with_exit(void** exit, staged::Stages::Run run, const void* state,
                                         staged::Batch& batch, void* results) {
  if (__builtin_setjmp(exit) != 0) return false;
  run(state, batch, results);
  return true;
}

// A word that more than half of them are, if there is one.
template <class T>
T commonest(const T* words, Index count) {
  T candidate = words[0];
  for (Index k = 0, lead = 0; k < count; ++k) {
    if (lead == 0) candidate = words[k];
    lead += words[k] == candidate ? 1 : -1;
  }
  return candidate;
}

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): most of it is never touched.
struct StagedRunner::Space {
  struct Leaving {
    RecordType type;
    std::uint32_t block;
    std::array<Word, kWidestRecord> record;
  };

  staged::Batch batch;
  // By position in the batch: the record's first two words, and its place in the list.
  alignas(64) std::array<std::uint64_t, kBatch> words;
  std::array<std::uint8_t, kBatch> sources;
  std::array<BatchPlaces, kStages> events;
  std::array<BatchPlaces, staged::kMostWrites> writes;
  std::array<Leaving, kBatch> leaving;
  std::array<std::uint8_t, kBatch> put_off;  // Places in the list.
  Index count, leaving_count, put_off_count;
  int reads;                        // The events before the first that is not a read.
  const detail::LaneKernel* lanes;  // Once it has been run.
  bool has_call;
  double call_began_ns;
  detail::Lattice block;  // The indices of a queued list's.
};

StagedRunner::StagedRunner(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      records_(thread.records()),
      stages_(launch_.kernel().stages),
      is_usable_(stages_ != nullptr &&
                 !exact::tells_versions_apart(launch_.message().job.ambient.thread.modes) &&
                 !launch_.is_serial() && detail::vector_level() > 0) {}

StagedRunner::~StagedRunner() = default;

bool StagedRunner::wants_turn() {
  using Purpose = RecordRunner::Listing::Purpose;
  const RecordType type = listing().type;
  if (!is_usable_ || records_.is_rerun_ || launch_.has_failed()) return false;
  const bool suits =
      is_queued()
          ? type.carried + 1 < kStages && !listing().contents.empty() &&
                records_.record_ns().measured() && records_.record_ns().value() < kLongestStagedNs
          : listing().purpose == Purpose::kScout &&
                (type.kind == RecordType::Kind::kRead || thread_.scout().ships_all_calls());
  if (!is_queued() && space_ != nullptr && versions_[0] == nullptr) return false;
  if (!suits || backoff().turns == 0) return suits;
  --backoff().turns;
  return false;
}

void StagedRunner::run() {
  const detail::RecordList& list = records_.list_;
  const auto left = [&] { return static_cast<std::size_t>(list.end - list.next) / list.words; };
  const std::size_t listed = left();
  if (listed < staged::kGroup) return;
  // Any access that the compiler has left in its general form goes to the runtime, which refuses
  // it.
  detail::context.written = ~std::uint64_t{0};
  thread_.ambient().begin();
  // As for lanes, the highest answers for any that never ends.
  detail::context.index = list.code.index_in(highest_word(list.next, list.words, listed));
  if (thread_.ambient().may_move() && (space_ != nullptr || examine())) {
    if (is_queued()) open_window();
    while (left() >= staged::kGroup && is_usable_) {
      const std::size_t before = left();
      if (pass() * kListedPerEnded < before) break;
    }
  }
  thread_.ambient().end();
  {
    const InRuntime in_runtime;
    thread_.writes().make_room();
  }

  const bool has_paid = (listed - left()) * kListedPerEnded >= listed;
  Backoff& next = backoff();
  next.turns = has_paid ? 0 : next.next;
  next.next = has_paid ? 0 : std::min(2 * next.next + 1, kLongestBackoff);
  if (is_queued() && listing().type.carried == 0) is_in_use_ = has_paid;
}

// False if it left.
bool StagedRunner::call(staged::Stages::Run version) {
  std::array<void*, 5> exit{};
  thread_.fibers().state().window_exit = exit.data();
  const detail::RecordList& list = records_.list_;
  void* results = static_cast<std::byte*>(list.values) + list.results * launch_.kernel().value_size;
  return call_stage_with_exit(exit.data(), version, launch_.state(), space_->batch, results) &&
         is_usable_;
}

bool StagedRunner::examine() {
  {
    const InRuntime in_runtime;
    space_ = std::make_unique_for_overwrite<Space>();
    space_->batch.window = {.guard_page = {guard_page()}};
  }
  staged::Batch& batch = space_->batch;
  if (!call(stages_->prove_pure)) return give_up(), false;
  batch.next.tags[0] = staged::tag_of(Event::kUnusual);
  call(stages_->survey);
  first_event_ = batch.next.tags[0];
  versions_ = stages_->middle;
  if (stages_->wide != nullptr && detail::vector_level() > 1)
    versions_[staged::kWideStage] = stages_->wide;
  return true;
}

void StagedRunner::open_window() {
  const layout::Layout& layout = launch_.array(listing().type.slot).layout;
  const detail::Lattice& block = space_->block = layout.indices_of(*listing().block);
  space_->batch.window = {listing().type.slot,
                          listing().contents.data(),
                          layout.is_cyclic() ? 0 : layout.shift_of(*listing().block),
                          block.first,
                          block.count,
                          {},
                          space_->batch.window.guard_page};
}

// Goes once through the turn's records, and returns how many it has done with.
std::size_t StagedRunner::pass() {
  detail::RecordList& list = records_.list_;
  const Word* const first = list.next;
  auto* end = const_cast<Word*>(list.end);  // Of those that have not been put off.
  while (list.next != end && is_usable_) {
    const auto count =
        std::min<Index>(kBatch, (end - list.next) / static_cast<std::ptrdiff_t>(list.words));
    begin_batch(count);
    if (run_batch() == Progress::kIsPutOff)
      while (space_->count > 0) put_off(space_->count - 1, 0);
    end_batch(count, end);
  }
  return (list.next - first) / list.words;
}

void StagedRunner::begin_batch(Index count) {
  Space& space = *space_;
  const detail::RecordList& list = records_.list_;
  space.count = count;
  space.leaving_count = space.put_off_count = space.reads = 0;
  space.lanes = nullptr;
  space.has_call = false;
  exchange::with_words(list.words, [&](auto words) {
    for (Index k = 0; k < count; ++k)
      std::memcpy(&space.words[k], list.next + k * words, sizeof space.words[k]);
  });
  std::fill(space.words.begin() + count, space.words.begin() + padded_count(), space.words[0]);
  std::iota(space.sources.begin(), space.sources.end(), 0);
  decode_indices(list.code, launch_.pieces()->layout().spec().rank, space.words.data(),
                 padded_count(), space.batch.index);
}

Index StagedRunner::padded_count() const {
  return (space_->count + staged::kGroup - 1) & -staged::kGroup;
}

StagedRunner::Progress StagedRunner::run_batch() {
  Space& space = *space_;
  const RecordType type = listing().type;
  const bool calls = type.kind == RecordType::Kind::kCall;
  int event = 0;
  // A record's hint is then the very element that it came for, which the first stage would give.
  if (is_queued() && type.carried == 0 && records_.hint_drop_ == 0 &&
      first_event_ == staged::tag_of(calls ? Event::kCall : Event::kRead, type.slot) &&
      !launch_.array(type.slot).layout.is_cyclic()) {
    space.events[0].follow_hints(launch_.array(type.slot), *listing().block, space.block,
                                 space.words.data(), padded_count(), space.batch.named);
    const Progress progress = calls ? reach_call(event++) : read(event++);
    if (progress != Progress::kGoesOn) return progress;
  }
  for (; space.count > 0; ++event) {
    do {
      if (!run_stage(event)) return Progress::kIsPutOff;
    } while (!keep_commonest_path(event));
    if (const Progress progress = meet(event); progress != Progress::kGoesOn) return progress;
  }
  return Progress::kHasEnded;
}

bool StagedRunner::run_stage(int stage) {
  if (stage == kStages) return false;
  for (Index k = space_->count; k < padded_count(); ++k) copy(0, k, stage);
  space_->batch.groups = padded_count() / staged::kGroup;
  for (auto& version = versions_[stage]; version != nullptr && is_usable_;) {
    if (call(version)) return true;
    version = version != stages_->middle[stage] ? stages_->middle[stage] : nullptr;
  }
  return false;
}

// False if it has put any off, and so the stage must run again.
bool StagedRunner::keep_commonest_path(int stage) {
  Space& space = *space_;
  const auto keep = [&](const auto* words) {
    if (are_alike(words, space.count)) return true;
    const auto kept = commonest(words, space.count);
    for (Index k = space.count - 1; k >= 0; --k)
      if (words[k] != kept) put_off(k, stage);
    return false;
  };
  const staged::Batch& batch = space.batch;
  if (!keep(batch.next.tags)) return false;
  const Event kind = staged::kind_of(batch.next.tags[0]);
  if (kind == Event::kCheck || kind == Event::kLanes) return keep(batch.next.values);
  const Slot writes = kind == Event::kEnd ? staged::slot_of(batch.next.tags[0]) : 0;
  for (Slot write = 0; write < std::min<Slot>(writes, staged::kMostWrites); ++write)
    if (!keep(batch.writes[write].tags)) return false;
  return true;
}

StagedRunner::Progress StagedRunner::meet(int event) {
  Space& space = *space_;
  const staged::Accesses& next = space.batch.next;
  const Event kind = staged::kind_of(next.tags[0]);
  if (kind == Event::kEnd) return write(static_cast<int>(staged::slot_of(next.tags[0])));
  space.events[event].slot = detail::kNoSlot;
  if (kind == Event::kCheck) {
    space.call_began_ns = launch_.age_ns();
    return Progress::kGoesOn;
  }
  if (kind == Event::kLanes && is_queued() && event + 1 < kStages) return call_lanes();
  if ((kind != Event::kRead && kind != Event::kCall) || !locate(next, space.events[event]))
    return Progress::kIsPutOff;
  return kind == Event::kRead ? read(event) : reach_call(event);
}

bool StagedRunner::locate(const staged::Accesses& accesses, BatchPlaces& places) {
  const View* view = launch_.blocks().view(staged::slot_of(accesses.tags[0]));
  return view != nullptr && places.locate(*view->array, accesses.index, padded_count());
}

bool StagedRunner::is_scouted(int event, RecordType::Kind kind) const {
  return !is_queued() && listing().type.kind == kind &&
         listing().type.slot == space_->events[event].slot && space_->reads == event;
}

StagedRunner::Progress StagedRunner::read(int event) {
  Space& space = *space_;
  const BatchPlaces& found = space.events[event];
  const int carried = is_queued() ? listing().type.carried : 0;
  if (event < carried) return read_carried(event);
  const bool scouts = is_scouted(event, RecordType::Kind::kRead);
  const auto is_own = [&](std::uint32_t block) { return records_.is_own_block(found.slot, block); };
  if (scouts && std::none_of(found.blocks.begin(), found.blocks.begin() + space.count, is_own))
    return ship_all(event, RecordType::Kind::kRead), Progress::kHasEnded;

  // A record carries nothing but reads, and each move must add one.
  const bool may_leave = space.reads == event && (!is_queued() || event > carried);
  const View& view = *launch_.blocks().view(found.slot);
  const std::size_t size = view.array->element_size;
  std::array<std::uint8_t, kBatch> absent;
  std::size_t absent_count = 0;
  const std::byte* const* const table = view.blocks;
  for (Index k = 0, count = space.count; k < count; ++k) {
    const std::byte* base = scouts && !is_own(found.blocks[k]) ? nullptr : table[found.blocks[k]];
    // Asking for an address that is not mapped takes a walk through the page tables.
    __builtin_prefetch(base != nullptr ? base + found.offsets[k] * size : space.batch.lane_results);
    absent[absent_count] = static_cast<std::uint8_t>(k);
    absent_count += base == nullptr ? 1 : 0;
  }
  const bool has_absent = absent_count > 0;
  while (absent_count > 0) {
    const Index k = absent[--absent_count];
    const std::uint32_t block = found.blocks[k];
    const bool goes =
        (scouts && !is_own(block)) || (view.find(block) == nullptr && records_.lacks(view, block));
    if (!goes || !may_leave) continue;
    Space::Leaving& leaving = space.leaving[space.leaving_count++];
    leaving.type = {found.slot, RecordType::Kind::kRead, static_cast<std::uint16_t>(event)};
    leaving.block = block;
    put_record(leaving.record.data(), k, event);
    remove(k, event + 1);
  }
  // This comes last, as bringing one block may let others go.
  for (Index k = has_absent ? space.count - 1 : -1; k >= 0; --k)
    if (view.find(found.blocks[k]) == nullptr) put_off(k, event + 1);
  gather(event);
  if (space.reads == event) ++space.reads;
  return Progress::kGoesOn;
}

void StagedRunner::gather(int event) {
  const BatchPlaces& found = space_->events[event];
  const View& view = *launch_.blocks().view(found.slot);
  const std::byte* const* const table = view.blocks;
  staged::Value* const values = space_->batch.known[event];
  with_element_type(view.array->spec.type, [&, count = space_->count](auto element) {
    for (Index k = 0; k < count; ++k) {
      std::memcpy(&element, table[found.blocks[k]] + found.offsets[k] * sizeof element,
                  sizeof element);
      values[k] = staged::Value{detail::to_bits(element)};
    }
  });
}

StagedRunner::Progress StagedRunner::read_carried(int event) {
  Space& space = *space_;
  const detail::RecordList& list = records_.list_;
  const BatchPlaces& found = space.events[event];
  if (space.reads++ != event) return Progress::kIsPutOff;
  thread_.sealer().note_carried(found.slot);
  for (Index k = space.count - 1; k >= 0; --k) {
    const Word* entry = list.next + space.sources[k] * list.words + 2 + 3 * event;
    std::memcpy(&space.batch.known[event][k], entry + 1, sizeof(staged::Value));
    if (entry[0] != RecordRunner::tag_of(found.slot, found.blocks[k], found.places[k]))
      put_off(k, event + 1);
  }
  return Progress::kGoesOn;
}

StagedRunner::Progress StagedRunner::reach_call(int event) {
  Space& space = *space_;
  const BatchPlaces& found = space.events[event];
  const RecordType type = listing().type;
  if (is_scouted(event, RecordType::Kind::kCall)) {
    for (Index k = space.count - 1; k >= 0; --k)
      if (records_.is_own_block(found.slot, found.blocks[k])) put_off(k, event + 1);
    return ship_all(event, RecordType::Kind::kCall), Progress::kHasEnded;
  }
  space.has_call =
      is_queued() && space.reads == event &&
      type == RecordType{found.slot, RecordType::Kind::kCall, static_cast<std::uint16_t>(event)} &&
      std::all_of(found.blocks.begin(), found.blocks.begin() + space.count,
                  [&](std::uint32_t block) { return block == listing().block; }) &&
      !space.has_call;
  return space.has_call ? Progress::kGoesOn : Progress::kIsPutOff;
}

// The general version finds out which call has set errno, or done anything else.
StagedRunner::Progress StagedRunner::call_lanes() {
  Space& space = *space_;
  staged::Batch& batch = space.batch;
  if (std::exchange(space.lanes, batch.lanes) != nullptr) return Progress::kIsPutOff;
  batch.lanes->run[detail::vector_level()](
      {batch.lane_arguments, batch.lane_results, static_cast<int>(space.count)});
  if (std::exchange(errno, 0) != 0) return Progress::kIsPutOff;
  if (is_usable_ && thread_.ambient().may_move()) return Progress::kGoesOn;
  return give_up(), Progress::kIsPutOff;
}

StagedRunner::Progress StagedRunner::write(int count) {
  Space& space = *space_;
  const staged::Batch& batch = space.batch;
  if (count > staged::kMostWrites) return Progress::kIsPutOff;
  const auto assigns = [&](int write) {
    return staged::kind_of(batch.writes[write].tags[0]) == Event::kAssign;
  };
  for (int write = 0; write < count; ++write) {
    if (!locate(batch.writes[write], space.writes[write])) return Progress::kIsPutOff;
    // Only increments may come in any order.
    for (int earlier = 0; earlier < write; ++earlier)
      if (space.writes[earlier].slot == space.writes[write].slot &&
          (assigns(earlier) || assigns(write)))
        return Progress::kIsPutOff;
  }

  const InRuntime in_runtime;
  detail::RecordList& list = records_.list_;
  const layout::Layout& loop = launch_.pieces()->layout();
  for (int write = 0; write < count; ++write) {
    const staged::Accesses& accesses = batch.writes[write];
    const BatchPlaces& found = space.writes[write];
    if (!assigns(write)) {
      const bool is_wide = staged::kind_of(accesses.tags[0]) == Event::kAddWide;
      thread_.writes().add_all(found, accesses.values, space.count, is_wide);
      continue;
    }
    bool are_own = records_.targets_[found.slot].is_logged;
    for (int a = kMaxRank - loop.spec().rank; a < kMaxRank; ++a)
      are_own = are_own && are_equal(accesses.index[a], batch.index[a], space.count);
    if (are_own) {
      thread_.writes().assign_own(found, accesses.values, space.count);
      continue;
    }
    for (Index k = 0; k < space.count; ++k)
      thread_.writes().pass_on(
          {found.slot, {found.blocks[k], found.offsets[k]}, static_cast<Bits>(accesses.values[k])},
          loop.position_of(list.code.index_in(space.words[k])));
  }
  if (list.values != nullptr) {
    for (Index k = 0; k < space.count; ++k)
      list.iterations[list.results + k] =
          static_cast<Index>(space.words[k] >> list.code.spare_bits);
    list.results += space.count;
  }
  if (space.has_call)
    thread_.calls().note_staged(batch.site, {listing().type.slot, *listing().block}, space.count,
                                records_.count_as_own(space.count),
                                launch_.age_ns() - space.call_began_ns);
  if (thread_.sealer().is_noting())
    thread_.sealer().note_finished(std::span(space.words.data(), space.count));
  thread_.outcome().iterations += space.count;
  thread_.outcome().traffic.iterations_staged += space.count;
  return Progress::kHasEnded;
}

void StagedRunner::ship_all(int event, RecordType::Kind kind) {
  Space& space = *space_;
  const BatchPlaces& found = space.events[event];
  const RecordType type{found.slot, kind, static_cast<std::uint16_t>(event)};
  records_.shipped_ += space.count;
  if (event > 0) {
    for (Index k = 0; k < space.count; ++k)
      put_record(records_.outbox_.add(type, found.blocks[k]), k, event);
    return;
  }
  const std::uint64_t mask = records_.hint_mask_;
  const int drop = records_.hint_drop_;
  records_.outbox_.add_all<2>(type, found.blocks.data(), space.count,
                              [&space, &found, mask, drop](Word* record, std::size_t k) {
                                const std::uint64_t word =
                                    (space.words[k] & ~mask) | (found.places[k] >> drop & mask);
                                std::memcpy(record, &word, sizeof word);
                              });
}

void StagedRunner::put_record(Word* record, Index position, int event) const {
  const Space& space = *space_;
  const std::uint64_t mask = records_.hint_mask_;
  const std::uint64_t word = (space.words[position] & ~mask) |
                             (space.events[event].places[position] >> records_.hint_drop_ & mask);
  std::memcpy(record, &word, sizeof word);
  for (int earlier = 0; earlier < event; ++earlier) {
    const BatchPlaces& at = space.events[earlier];
    Word* entry = record + 2 + 3 * earlier;
    entry[0] = RecordRunner::tag_of(at.slot, at.blocks[position], at.places[position]);
    std::memcpy(entry + 1, &space.batch.known[earlier][position], sizeof(staged::Value));
  }
}

// The last iteration takes its position.
void StagedRunner::remove(Index position, int events) { copy(--space_->count, position, events); }

void StagedRunner::put_off(Index position, int events) {
  space_->put_off[space_->put_off_count++] = space_->sources[position];
  remove(position, events);
}

void StagedRunner::copy(Index from, Index to, int events) {
  Space& space = *space_;
  staged::Batch& batch = space.batch;
  const auto move = [&](auto& list) { std::memmove(&list[to], &list[from], sizeof list[to]); };
  move(space.words), move(space.sources);
  for (int a = 0; a < kMaxRank; ++a) move(batch.index[a]), move(batch.named[a]);
  for (int event = 0; event < events; ++event)
    move(batch.known[event]), space.events[event].copy(from, to);
  if (space.lanes == nullptr) return;
  const std::size_t size = space.lanes->result_size;
  std::memmove(batch.lane_results + to * size, batch.lane_results + from * size, size);
}

// Sends those that leave, and swaps those that were put off with the last before `end`.
void StagedRunner::end_batch(Index count, Word*& end) {
  Space& space = *space_;
  detail::RecordList& list = records_.list_;
  for (const Space::Leaving& leaving : std::span(space.leaving.data(), space.leaving_count))
    std::copy_n(leaving.record.data(), leaving.type.words(),
                records_.outbox_.add(leaving.type, leaving.block));
  records_.shipped_ += space.leaving_count;

  const std::size_t words = list.words;
  std::array<Word, kBatch * kWidestRecord> kept;
  for (Index k = 0; k < space.put_off_count; ++k)
    std::copy_n(list.next + space.put_off[k] * words, words, &kept[k * words]);
  const std::size_t size = space.put_off_count * words;
  auto* const next = const_cast<Word*>(list.next) + count * words;
  const std::size_t moved = std::min<std::size_t>(size, end - next);
  std::copy_n(end - moved, moved, next - size);
  end -= size;
  std::copy_n(kept.data(), size, end);
  list.next = next - size;
}

}  // namespace tarn::worker
