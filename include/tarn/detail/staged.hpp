// The staged versions of a loop's body, which run a batch of scattered iterations without ever
// calling the runtime.
//
// An *event* is something that an iteration must wait for: a read, the element of an `on`, the
// check of that call's reads, or `lanes`. Stage n is given the outcomes of the first n events, and
// notes what the next one asks for. Later values are loads from the guard page, which nothing uses,
// so the compiler drops the rest of the body. The stage that meets no new event gives the writes.
#pragma once

#include <new>
#include <type_traits>
#include <utility>

#include "tarn/detail/context.hpp"
#include "tarn/detail/planned.hpp"
#include "tarn/detail/vectors.hpp"

namespace tarn::detail {
struct Kernel;
struct LaneKernel;
}  // namespace tarn::detail

namespace tarn::detail::staged {

inline constexpr Index kBatch = 128;
// A stage runs whole groups, so that it needs no loop for a rest.
inline constexpr Index kGroup = 8;
inline constexpr int kStages = 4;
// A call does its work in this one. Each further copy of a body would slow the compiler.
inline constexpr int kWideStage = 2;
inline constexpr int kMostWrites = 4;
// A body with more reads than this is only scouted in stages, and only at its first.
inline constexpr int kMostReads = 4;
inline constexpr std::size_t kMostLaneBytes = 512;

enum class Kind : std::uint8_t {
  kEnd,  // In place of a slot, it has the number of writes.
  kUnusual,
  kRead,
  kCall,
  kCheck,
  kLanes,
  kAssign,
  kAdd,
  kAddWide
};

// Types of their own, so that the compiler sees that storing one changes nothing else.
enum class Tag : std::uint64_t {};
enum class Coordinate : Index {};
enum class Value : Bits {};
enum class Count : Index {};

constexpr Tag tag_of(Kind kind, std::uint64_t slot = kNoSlot) {
  return Tag{slot << 8 | static_cast<std::uint64_t>(kind)};
}
constexpr Kind kind_of(Tag tag) { return static_cast<Kind>(static_cast<std::uint64_t>(tag) & 255); }
constexpr Slot slot_of(Tag tag) { return static_cast<Slot>(static_cast<std::uint64_t>(tag) >> 8); }

using Coordinates = Coordinate[kMaxRank][kBatch];

// One access of each iteration.
struct alignas(64) Accesses {
  Tag tags[kBatch];
  Coordinates index;
  Value values[kBatch];
};

struct CallSite {
  const Kernel* kernel;
  const char* file;
  int line;
  std::uint32_t size;  // Of the packed call.
};

struct alignas(64) Batch {
  Coordinates index;  // The iterations' own.
  Coordinates named;  // Of the first element that each names.
  Value known[kStages][kBatch];
  Accesses next;
  Accesses writes[kMostWrites + 1];  // An iteration that uses the last has too many.
  std::byte lane_arguments[kBatch * kMostLaneBytes];
  std::byte lane_results[kBatch * kMostLaneBytes];
  const LaneKernel* lanes;
  CallSite site;
  Window window;
  Index groups;
  planned::Box box;
};

// In place of a stage. None knows anything, not even the iteration's index.
inline constexpr Index kProof = -2;  // It notes nothing.
inline constexpr Index kCount = -3;  // It counts the reads as events.
// It notes the first event's tag, if that is the named element.
inline constexpr Index kSurvey = -1;
// These two take their iterations from the box, and meet no events: see planned.hpp.
inline constexpr Index kInspection = -4;
inline constexpr Index kPlanned = -5;

enum class Phase : std::uint8_t {
  kKnown,     // Every event so far has an outcome.
  kChecking,  // The next event is the check of the running call.
  kPast
};

// The compiler passes on what is stored here, and then drops the stores.
struct Iteration {
  struct Forgotten {};
  constexpr Iteration()
      : batch(),
        streams(),
        stage(),
        row(),
        at(),
        events(),
        writes(),
        written(),
        depth(),
        clouded(),
        phase(),
        named(),
        excess() {}
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): it tells the compiler just that.
  explicit Iteration(Forgotten /*unused*/) {}

  Batch* batch;
  const planned::Stream* streams;
  Count stage, row, at, events, writes;
  Count written;  // As Context::written.
  Count depth;    // Of calls.
  Count clouded;  // Known to be 0, until there is a call that the compiler can't see into.
  Phase phase;
  struct Named {
    enum class Has : bool {} has;
    Count slot, index[kMaxRank];  // Only in a survey.
  } named;
  Window::Excess excess[kMaxRank + 1];
};
[[gnu::tls_model("initial-exec")]] extern constinit thread_local Iteration iteration;

[[gnu::always_inline]] inline Index number(Count count) { return static_cast<Index>(count); }
[[gnu::always_inline]] inline Index take(Count& count) {
  count = Count{number(count) + 1};
  return number(count) - 1;
}
[[gnu::always_inline]] inline Index bit_of(Slot slot) { return Index{1} << (slot % 64); }
[[gnu::always_inline]] inline bool has_written(Slot slot) {
  return (number(iteration.written) & bit_of(slot)) != 0;
}
[[gnu::always_inline]] inline void forget() { new (&iteration) Iteration(Iteration::Forgotten{}); }

// Each has an address of its own, as far as the compiler knows.
template <class T>
[[gnu::always_inline]] inline T unknown(Tag tag, std::uint64_t place) {
  const GuardPage& page = iteration.batch->window.guard_page;
  return page.at<T>(place * page.stride + static_cast<std::uint64_t>(tag));
}

// An index is often dear to work out, and is used again after its read. So the first stage notes
// the first element that is named, and the others store its index back into the body's variables.
// They hold those very numbers, but the compiler can now drop the work.
template <class Number>
[[gnu::always_inline]] inline void recall(int axis, Number& variable) {
  const Index stage = number(iteration.stage);
  Coordinate& noted = iteration.batch->named[axis][number(iteration.at)];
  if (stage == 0) noted = Coordinate{static_cast<Index>(variable)};
  if (stage == kSurvey) iteration.named.index[axis] = Count{static_cast<Index>(variable)};
  // A debugger loses sight of such a variable. So the loop's own indices, which gain nothing and
  // are seldom const, are left alone.
  if constexpr (std::is_const_v<Number>) {
    using Plain = std::remove_const_t<Number>;
    bool is_local = static_cast<const void*>(&variable) != iteration.batch->window.values;
    if (stage > 0 && __builtin_constant_p(is_local) && is_local)
      const_cast<Plain&>(variable) = static_cast<Plain>(noted);
  }
}

template <class... Numbers>
[[gnu::always_inline]] inline void name(Slot slot, Numbers&... index) {
  if (iteration.named.has == Iteration::Named::Has{true}) return;
  iteration.named.has = Iteration::Named::Has{true};
  if constexpr (((std::is_integral_v<Numbers> && !std::is_volatile_v<Numbers> &&
                  sizeof(Numbers) <= sizeof(Index)) &&
                 ...)) {
    iteration.named.slot = Count{slot};
    int axis = kMaxRank - static_cast<int>(sizeof...(index));
    (recall(axis++, index), ...);
  }
}

[[gnu::always_inline]] inline bool is_named(Slot slot, const Point4& index) {
  const Iteration::Named& named = iteration.named;
  return named.slot == Count{slot} && named.index[0] == Count{index[0]} &&
         named.index[1] == Count{index[1]} && named.index[2] == Count{index[2]} &&
         named.index[3] == Count{index[3]};
}

template <int Rank>
[[gnu::always_inline]] inline void note(Accesses& to, Tag tag, const Point4& index) {
  const Index at = number(iteration.at);
  to.tags[at] = tag;
  if (Rank > 3) to.index[0][at] = Coordinate{index[0]};
  if (Rank > 2) to.index[1][at] = Coordinate{index[1]};
  if (Rank > 1) to.index[2][at] = Coordinate{index[2]};
  if (Rank > 0) to.index[3][at] = Coordinate{index[3]};
}

[[gnu::always_inline]] inline void note_for_plan(Tag tag, const Point4& index) {
  using planned::Word;
  planned::Box& box = iteration.batch->box;
  if (box.next == box.end) forget(), leave_window();
  planned::Noted& noted = *box.next++;
  noted.tag = static_cast<Word>(tag);
  noted.index[0] = Word{index[0]}, noted.index[1] = Word{index[1]};
  noted.index[2] = Word{index[2]}, noted.index[3] = Word{index[3]};
}

// Where a call runs is for the cost model to say, and lanes need the runtime.
[[gnu::always_inline]] inline void rule_out_plans() {
  if (number(iteration.stage) <= kInspection) forget(), leave_window();
}

[[gnu::always_inline]] inline bool is_next() {
  return iteration.phase == Phase::kKnown && number(iteration.events) >= number(iteration.stage);
}

// Returns whether the event's outcome is known.
template <int Rank>
[[gnu::always_inline]] inline bool meet(Tag tag, const Point4& index) {
  iteration.named.has = Iteration::Named::Has{true};  // Later names may depend on outcomes.
  if (iteration.phase != Phase::kKnown) return false;
  if (!is_next()) return take(iteration.events), true;
  if (number(iteration.stage) >= 0) note<Rank>(iteration.batch->next, tag, index);
  if (number(iteration.stage) == kSurvey) {
    if (is_named(slot_of(tag), index)) iteration.batch->next.tags[0] = tag;
    forget();
    leave_window();
  }
  iteration.phase = Phase::kPast;
  return false;
}

template <int Rank>
[[gnu::always_inline]] inline void check(Slot slot, const Point4& index) {
  const Window& window = iteration.batch->window;
  const auto add = [&](int a, std::uint64_t excess) {
    iteration.excess[a] = Window::Excess(static_cast<std::uint64_t>(iteration.excess[a]) | excess);
  };
  const auto along = [&](int a) {
    const std::uint64_t within = static_cast<std::uint64_t>(index[a]) - window.first[a];
    add(a, within | (window.count[a] - 1 - within));
  };
  add(kMaxRank, -static_cast<std::uint64_t>((slot != window.slot) | has_written(slot)));
  if (Rank > 3) along(0);
  if (Rank > 2) along(1);
  if (Rank > 1) along(2);
  along(3);
}

template <class T, int Rank>
[[gnu::always_inline]] inline T read(Slot slot, const Point4& index, std::uint64_t place) {
  const Batch& batch = *iteration.batch;
  if (number(iteration.stage) == kPlanned) {
    const Index stream = take(iteration.events);
    return static_cast<T>(planned::cell_in<T, dense::Stage::kHasRead>(iteration.streams, stream,
                                                                      number(iteration.row),
                                                                      number(iteration.at))
                              .value);
  }
  if (number(iteration.stage) == kInspection) note_for_plan(tag_of(Kind::kRead, slot), index);
  if (iteration.depth != Count{}) {
    if (iteration.phase == Phase::kKnown)
      return static_cast<const T*>(batch.window.values)[place - batch.window.shift];
    if (iteration.phase == Phase::kChecking) check<Rank>(slot, index);
    return unknown<T>(tag_of(Kind::kRead, slot), place);
  }
  if (number(iteration.stage) == kCount) take(iteration.events);
  // No stage sees an iteration's own writes.
  if (!meet<Rank>(tag_of(has_written(slot) ? Kind::kUnusual : Kind::kRead, slot), index))
    return unknown<T>(tag_of(Kind::kRead, slot), place);
  const auto bits = static_cast<Bits>(
      batch.known[(number(iteration.events) - 1) & (kStages - 1)][number(iteration.at)]);
  if constexpr (sizeof(T) == sizeof(std::uint32_t)) {
    return __builtin_bit_cast(T, static_cast<std::uint32_t>(bits));
  } else {
    return from_bits<T>(bits);
  }
}

template <int Rank, Kind kKind, class Number>
[[gnu::always_inline]] inline void write(Slot slot, const Point4& index, Number value) {
  if (number(iteration.stage) == kPlanned) {
    using Stored = std::conditional_t<kKind == Kind::kAssign, Number, dense::Term<Number>>;
    auto& cell = planned::cell_in<Stored, dense::Stage::kHasWritten>(
        iteration.streams, take(iteration.writes), number(iteration.row), number(iteration.at));
    cell.value = static_cast<decltype(cell.value)>(static_cast<Stored>(value));
  }
  if (number(iteration.stage) == kInspection) note_for_plan(tag_of(kKind, slot), index);
  if (iteration.phase == Phase::kPast) return;
  iteration.written = Count{number(iteration.written) | bit_of(slot)};
  if (iteration.phase == Phase::kChecking || number(iteration.stage) == kSurvey) return;
  const Index position = take(iteration.writes);
  Accesses& to = iteration.batch->writes[position < kMostWrites ? position : kMostWrites];
  note<Rank>(to, tag_of(kKind, slot), index);
  to.values[number(iteration.at)] = Value{to_bits(value)};
}

// Returns what end_call() must be given. A call within another never has an outcome.
[[gnu::always_inline]] inline Count begin_call(Slot slot, const Point4& index) {
  rule_out_plans();
  const Count outer{take(iteration.depth)};
  if (!meet<kMaxRank>(tag_of(outer == Count{} ? Kind::kCall : Kind::kUnusual, slot), index))
    return outer;
  if (is_next()) {
    iteration.phase = Phase::kChecking;
    Window::Excess* const excess = iteration.excess;
    excess[0] = excess[1] = excess[2] = excess[3] = excess[4] = {};
  }
  take(iteration.events);
  return outer;
}

// A site of size 0 is left to the general version.
[[gnu::always_inline]] inline void end_call(Count outer, const CallSite& site) {
  iteration.depth = outer;
  if (iteration.phase != Phase::kChecking || outer != Count{}) return;
  iteration.phase = Phase::kPast;
  const auto excess = [](int a) { return static_cast<Index>(iteration.excess[a]); };
  const bool fits =
      site.size > 0 && (excess(0) | excess(1) | excess(2) | excess(3) | excess(4)) >= 0;
  Batch& batch = *iteration.batch;
  const Index at = number(iteration.at);
  batch.next.tags[at] = tag_of(fits ? Kind::kCheck : Kind::kUnusual);
  batch.next.values[at] = Value{reinterpret_cast<std::uintptr_t>(site.kernel)};
  batch.site = site;
}

template <class Result, class... Arguments>
[[gnu::always_inline]] inline Result lanes(const LaneKernel& kernel,
                                           const Arguments&... arguments) {
  constexpr std::size_t kSize = (sizeof(Arguments) + ...);
  constexpr bool kFits = kSize <= kMostLaneBytes && sizeof(Result) <= kMostLaneBytes;
  rule_out_plans();
  Batch& batch = *iteration.batch;
  const Index at = number(iteration.at);
  if (kFits && is_next() && number(iteration.stage) >= 0) {
    batch.lanes = &kernel;
    batch.next.values[at] = Value{reinterpret_cast<std::uintptr_t>(&kernel)};
    std::byte* space = batch.lane_arguments + at * kSize;
    ((new (space) Arguments(arguments), space += sizeof arguments), ...);
  }
  if (meet<0>(tag_of(kFits ? Kind::kLanes : Kind::kUnusual), {}))
    return reinterpret_cast<const Result*>(batch.lane_results)[at];
  // No two calls' results are known to be the same.
  return unknown<Result>(tag_of(Kind::kLanes), take(iteration.writes));
}

// A stage that leaves the window can't be used.
struct Stages {
  using Run = void (*)(const void* state, Batch& batch, void* results);  // A reduction's.
  // It leaves unless the compiler has found that the body does nothing but use arrays.
  Run prove_pure = nullptr;
  // It gives the tag of every iteration's first event, if that is the first element named.
  Run survey = nullptr;
  std::array<Run, kStages> middle{};  // For vectors of 32 bytes.
  // Stage kWideStage again, for 64. It may be null, and if it leaves the other stands in.
  Run wide = nullptr;
  // Unless `state_words` is 0, it is given a pointer to each of them in place of the state.
  Run inspect = nullptr;
  Run planned = nullptr;  // Without results, it is only for boxes that write.
  std::size_t state_words = 0;
  std::size_t state_bytes = 0;
};

template <int Rank, class State, class Result>
struct StagesOf {
  // The body is inlined here once, and rid of its other forms, before the stages copy it.
  [[TARN_INLINES_ALL, TARN_FLATTENED, gnu::noclone]] static void iterate(
      const void* state, Batch& batch, void* results, Index stage, Index at, Index row,
      const planned::Stream* streams) {
    begin_version<Version::kStaged>();
    if (!is_in(Version::kStaged)) leave_window();
    iteration.batch = &batch;
    iteration.streams = streams;
    iteration.stage = Count{stage};
    iteration.row = Count{row};
    iteration.at = Count{at};
    iteration.events = iteration.writes = iteration.written = Count{};
    iteration.depth = Count{};
    const bool is_in_box = stage <= kInspection;
    iteration.phase = stage < kSurvey ? Phase::kPast : Phase::kKnown;
    iteration.named.has = Iteration::Named::Has{stage < kSurvey};
    if (stage == kSurvey) iteration.named.slot = Count{-1};
    Point<Rank> index;
#pragma GCC unroll 4
    for (int a = 0; a < Rank; ++a)
      index[a] = is_in_box   ? value(batch.box.first[kMaxRank - Rank + a]) + (a == Rank - 1   ? at
                                                                              : a == Rank - 2 ? row
                                                                                              : 0)
                 : stage < 0 ? unknown<Index>(Tag{}, a)
                             : static_cast<Index>(batch.index[kMaxRank - Rank + a][at]);
    Count* const named = iteration.named.index;
    if (stage == kSurvey) named[0] = named[1] = named[2] = named[3] = Count{};

    const State& bound = *static_cast<const State*>(state);
    if constexpr (std::is_void_v<Result>) {
      bound(index);
      // So the compiler drops a test such as `if (x == 0) return`.
      if (stage == kPlanned && iteration.writes == Count{}) __builtin_unreachable();
    } else {
      const Result result = bound(index);
      if (stage == kPlanned) dense::store(result, static_cast<Result*>(results) + at);
      if (stage >= 0 && iteration.phase == Phase::kKnown)
        new (static_cast<Result*>(results) + at) Result(result);
    }
    if (stage >= 0 && iteration.phase == Phase::kKnown)
      batch.next.tags[at] = tag_of(Kind::kEnd, number(iteration.writes));
    if (stage == kInspection) note_for_plan(tag_of(Kind::kEnd), {});
    if (stage != kProof && stage != kCount) forget();
  }

  // Called through this, it is inlined only after g++'s early passes, which need not see each copy.
  static auto chosen() { return &iterate; }

  // A stage that can be of use only if one of these two returns begins by calling it. g++ compiles
  // it first, and if it then never returns, spends no time on that stage's copy of the body.
  [[TARN_INLINES_ALL, gnu::noinline, gnu::noclone]] static void prove_pure(const void* state,
                                                                           Batch& batch,
                                                                           void* results) {
    bool is_clear = true;
    if (batch.window.guard_page.at<bool>(0)) {
      iteration.clouded = Count{};
      chosen()(state, batch, results, kProof, 0, 0, nullptr);
      is_clear = iteration.clouded == Count{};
    }
    forget();
    if (!__builtin_constant_p(is_clear)) leave_window();
  }
  [[TARN_INLINES_ALL, gnu::noinline, gnu::noclone]] static void expect_few_reads(const void* state,
                                                                                 Batch& batch,
                                                                                 void* results) {
    prove_pure(state, batch, results);
    bool has_many = true;
    if (batch.window.guard_page.stride != 0) {  // Never.
      chosen()(state, batch, results, kCount, 0, 0, nullptr);
      has_many = number(iteration.events) > kMostReads;
    }
    forget();
    if (__builtin_constant_p(has_many) && has_many) leave_window();
  }

  [[TARN_INLINES_ALL]] static void survey(const void* state, Batch& batch, void* results) {
    expect_few_reads(state, batch, results);
    chosen()(state, batch, results, kSurvey, 0, 0, nullptr);
  }

  template <int kStage>
  [[TARN_INLINES_ALL, TARN_MIDDLE_TARGET]] static void middle(const void* __restrict state,
                                                              Batch& __restrict batch,
                                                              void* __restrict results) {
    kStage == 0 ? prove_pure(state, batch, results) : expect_few_reads(state, batch, results);
    begin_version<Version::kStaged>();
    for (Index at = 0, end = batch.groups * kGroup; at < end; ++at)
      chosen()(state, batch, results, kStage, at, 0, nullptr);
  }

#if TARN_WIDER_TARGETS
  [[TARN_INLINES_ALL, TARN_WIDE_TARGET]] static void wide(const void* __restrict state,
                                                          Batch& __restrict batch,
                                                          void* __restrict results) {
    expect_few_reads(state, batch, results);
    if (rest_may_differ()) leave_window();
    begin_version<Version::kStaged>();
    for (Index at = 0, end = batch.groups * kGroup; at < end; ++at)
      chosen()(state, batch, results, kWideStage, at, 0, nullptr);
  }
  static constexpr Stages::Run kWide = wide;
#else
  static constexpr Stages::Run kWide = nullptr;
#endif

  static constexpr std::size_t kWords = planned::kWordsIn<State>;

  template <std::size_t... kPlaces>
  [[gnu::always_inline]] static void inspect_words(const void* given, Batch& batch, void* results,
                                                   std::index_sequence<kPlaces...> /*places*/) {
    using Word [[gnu::may_alias]] = planned::StateWord;
    alignas(State) alignas(Word) std::byte words[(kWords + 1) * sizeof(Word)];
    ((reinterpret_cast<Word*>(words)[kPlaces] = *static_cast<const Word* const*>(given)[kPlaces]),
     ...);
    const void* const state = kWords > 0 ? words : given;
    for (Index at = 0, end = batch.box.count; at < end; ++at)
      chosen()(state, batch, results, kInspection, at, 0, nullptr);
  }
  [[TARN_INLINES_ALL]] static void inspect(const void* given, Batch& batch, void* results) {
    prove_pure(given, batch, results);
    begin_version<Version::kStaged>();
    inspect_words(given, batch, results, std::make_index_sequence<kWords>{});
  }

  [[TARN_INLINES_ALL, TARN_MIDDLE_TARGET]] static void run_box(const void* __restrict state,
                                                               Batch& __restrict batch,
                                                               void* __restrict results) {
    prove_pure(state, batch, results);
    begin_version<Version::kStaged>();
    const Index count = batch.box.count, stride = batch.box.results_in_row;
    // Loads from a local can't fault, so the compiler moves them out of the loop past any test.
    planned::Stream streams[planned::kMostStreams];
    __builtin_memcpy(streams, batch.box.streams, batch.box.stream_count * sizeof(planned::Stream));
    using Place = std::conditional_t<std::is_void_v<Result>, std::byte, Result>;
    for (Index row = 0, rows = batch.box.rows; row < rows; ++row)
      for (Index at = 0; at < count; ++at)
        chosen()(state, batch, static_cast<Place*>(results) + row * stride, kPlanned, at, row,
                 streams);
  }

  static constexpr Stages kAll{
      prove_pure, survey,       {middle<0>, middle<1>, middle<2>, middle<3>},
      kWide,      inspect,      run_box,
      kWords,     sizeof(State)};
};

// Only x86-64 can leave the window from a load. Clang and the sanitizers would keep the loads.
#if TARN_WIDER_TARGETS && defined(__OPTIMIZE__) && !TARN_SANITIZED
inline constexpr bool kHasStages = true;
#else
inline constexpr bool kHasStages = false;
#endif

template <int Rank, class State, class Result>
inline constexpr const Stages* kStagesOf = [] {
  if constexpr (kHasStages)
    return &StagesOf<Rank, State, Result>::kAll;
  else
    return nullptr;
}();

}  // namespace tarn::detail::staged
