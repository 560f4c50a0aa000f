// Reductions along some of a domain's axes.
//
// The results are cut as the domain's blocks are, and first tried in one of two ways:
//   - Few results: each block gives *bundles* of partial results, which are merged on the way to
//     the caller. No value leaves its node.
//   - Many: a *slice* is some of the results under one block. It runs beside one of the blocks that
//     it reads, and fetches the others. If those are thin and don't fit in memory, the values are
//     first *copied* into usual blocks.
// Both walk the blocks along their rows. That is invisible unless the body writes or fails. Then
// the loop fails, which writes nothing, and is run again with one iteration for each result.
//
// In all of those, an iteration calls the body many times, and out of order. So a body that writes,
// or must be serial for another reason, runs in a serial loop over the domain itself.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "tarn/array.hpp"
#include "tarn/detail/one_nan.hpp"
#include "tarn/detail/portions.hpp"
#include "tarn/loops.hpp"
#include "tarn/reducers.hpp"

namespace tarn::detail {

// An operator's values are folded this many at a time, and the folds are merged from the left.
// Changing it changes users' answers.
inline constexpr Index kAxisChunk = 32;

// A strip is up to this many results, next to each other along the domain's last axis. A bundle has
// as many: one strip, or if that axis is reduced, strips of one.
inline constexpr Index kStripResults = 64;

struct AxisPlan {
  Point4 extents{};
  std::array<bool, kMaxRank> is_kept{};
  Slot into = kNoSlot;
  Point4 block{};
  Index parts = 1;  // The bundles or slices under each block.
  Index homes = 1;  // How many blocks share those slices out.
  AnyArray copy{};  // If there is one, it has the body's values.

  Index width_of(const Lattice& strip) const { return is_kept.back() ? strip.count.back() : 1; }
  // An index's position in its line.
  Index place_in_line(const Point4& index) const;
  // The same for all of a line's indices, and for no other line that begins before it ends.
  std::size_t open_line_of(const Point4& index) const;
  // The index of the result that an index of the domain goes to.
  Point4 result_of(const Point4& index) const;
  // The indices that go to a result.
  Lattice line_of(const Point4& result) const;
  // The strips of one iteration of the loop over slices. There may be none.
  std::vector<Lattice> slice(const Point4& iteration) const;
  // Likewise for bundles, but these span only their block. Bundles of the same results have the
  // same number.
  std::vector<Lattice> bundle(const Point4& iteration) const;
  Index number_of_bundle(const Point4& iteration) const;
  Lattice indices_of(const Point4& which_block) const;
};

// Each kernel's state is an AxisPlan and then what run_along() is given.
struct AxisKernels {
  Kernel results;
  Kernel slices;
  Kernel bundles;  // Empty for an ordered reducer.
  Kernel indices;  // Only calls the body, once in each iteration.
  Kernel serial;   // Likewise, and keeps the totals in its state.
  Kernel copy;     // An iteration copies a block. Empty unless an array can hold the values.
  ElementType value_type{};
  // Gives the answers of one of the merged bundles, and an iteration that made it.
  Point4 (*finish)(const std::byte* bundle, std::array<Bits, kStripResults>& answers) = nullptr;
};

// Throws unless the axes and the result's extents fit the domain.
void run_along(SourceLine source, const AxisKernels& kernels, const AnyDomain& domain,
               std::span<const int> reduced, Slot into, const AnyDomain& results,
               const std::vector<std::byte>& packed);

// If the running iteration has written anything, asks for a serial loop and throws.
void expect_no_writes();

// Makes a member a loop's body.
template <class State, auto kMember>
struct Iterating {
  State state;

  auto operator()(const Point4& index) const { return (state.*kMember)(index); }
};

template <int Rank, class T, class AnyReducer, class BoundBody>
struct AxisReduction {
  using Value = decltype(std::declval<BoundBody>()(Point<Rank>{}));
  using Total = std::optional<typename AnyReducer::template Partial<Value>>;
  static constexpr int kLast = kMaxRank - 1;
  static constexpr Index kMostTotals = std::max<Index>((8 << 20) / sizeof(Total), kStripResults);

  struct Bundle {
    Point4 iteration{};
    Index number = 0;
    std::array<Total, kStripResults> totals;
  };

  struct OpenLine {
    Total total;
    std::array<Value, kAxisChunk> values;
  };

  AxisPlan plan;
  AnyReducer reducer;
  BoundBody body;
  mutable std::deque<OpenLine> open_lines{};  // In a serial loop.

  static AxisReduction unpacked(const std::byte*& in) {
    return {unpack<AxisPlan>(in), unpack<AnyReducer>(in), BoundBody::unpacked(in)};
  }

  void run_result(const Point4& result) const {
    const Lattice line = plan.line_of(result);
    std::array<Value, kAxisChunk> values;  // Few, because a suspended iteration's stack is copied.
    Total total;
    for (Index begin = 0; begin < line.size(); begin += kAxisChunk)
      add_turn(line, begin, values.data(), kAxisChunk, &total);
    write(result, answer_of(total));
  }

  [[gnu::noinline]] Value value_at(const Point4& index) const {
    keep_mathematics_strict();
    return body(narrow<Rank>(index));
  }

  void run_serially(const Point4& index) const {
    const Value value = value_at(index);
    const std::size_t number = plan.open_line_of(index);
    if (number == open_lines.size()) open_lines.emplace_back();
    OpenLine& open = open_lines[number];
    const Point4 result = plan.result_of(index);
    const Lattice line = plan.line_of(result);
    const Index place = plan.place_in_line(index);
    const Index count = place % kAxisChunk + 1;
    const bool ends = place + 1 == line.size();
    open.values[count - 1] = value;
    if (ends || count == kAxisChunk)
      add_to(open.total, open.values.data(), {line, place + 1 - count, count});
    if (!ends) return;
    write(result, answer_of(open.total));
    open.total.reset();
  }

  void run_slice(const Point4& iteration) const {
    const std::vector<Lattice> strips = plan.slice(iteration);
    std::vector<Bits> answers;
    std::vector<Total> totals;
    for (std::span<const Lattice> left = strips; !left.empty();) {
      // Strips go on together, so that each block is wanted just once.
      const Index width = plan.width_of(left.front());
      const bool one_turn = left.front().size() / width <= depth();
      const Index together = std::min(std::ssize(left), one_turn ? 1 : kMostTotals / width);
      Index results = 0;
      for (const Lattice& strip : left.first(together)) results += plan.width_of(strip);
      totals.assign(results, std::nullopt);
      reduce_strips(left.first(together), totals.data());
      for (const Total& total : totals) answers.push_back(answer_of(total));
      left = left.subspan(together);
    }
    auto next = answers.begin();
    for (const Lattice& strip : strips) {
      Point4 result = plan.result_of(strip.first);
      for (Index w = 0; w < plan.width_of(strip); ++w, ++result.back()) write(result, *next++);
    }
  }

  void run_copy(const Point4& block) const {
    const Lattice box = plan.indices_of(block);
    const auto values = std::make_unique_for_overwrite<Value[]>(box.size());
    evaluate(body, {box, 0, box.size()}, 0, values.get(), 1);
    if (context.written != 0) expect_no_writes();
    put_last(plan.copy.slot, {box.first, box.count},
             std::as_bytes(std::span(values.get(), box.size())));
  }

  Bundle run_bundle(const Point4& iteration) const {
    Bundle bundle{iteration, plan.number_of_bundle(iteration)};
    reduce_strips(plan.bundle(iteration), bundle.totals.data());
    return bundle;
  }

  // A partial result of that loop is a list of bundles with different numbers.
  static void fold(const void* state, const void* values, const Stretch& stretch,
                   std::vector<std::byte>& list) {
    merge(state, list, {static_cast<const std::byte*>(values), stretch.count * sizeof(Bundle)});
  }

  static void merge(const void* state, std::vector<std::byte>& list,
                    std::span<const std::byte> next) {
    const AnyReducer& reducer = static_cast<const AxisReduction*>(state)->reducer;
    for (; next.size() >= sizeof(Bundle); next = next.subspan(sizeof(Bundle))) {
      const auto& bundle = *reinterpret_cast<const Bundle*>(next.data());
      const std::span known(reinterpret_cast<Bundle*>(list.data()), list.size() / sizeof(Bundle));
      const auto same = std::ranges::find(known, bundle.number, &Bundle::number);
      if (same == known.end()) {
        list.insert(list.end(), next.begin(), next.begin() + sizeof(Bundle));
        continue;
      }
      for (Index k = 0; k < kStripResults && bundle.totals[k]; ++k)
        reducer.template merge<Value>(*same->totals[k], *bundle.totals[k]);
    }
  }

  static Point4 finish(const std::byte* bytes, std::array<Bits, kStripResults>& answers) {
    const auto& bundle = *reinterpret_cast<const Bundle*>(bytes);
    for (Index k = 0; k < kStripResults && bundle.totals[k]; ++k)
      answers[k] = answer_of(bundle.totals[k]);
    return bundle.iteration;
  }

  static Bits answer_of(const Total& total) {
    return to_bits(
        one_nan(static_cast<T>(answer<AnyReducer, Value, Rank>(total ? &*total : nullptr))));
  }

  void write(const Point4& result, Bits value) const {
    assign(plan.into, result[0], result[1], result[2], result[3], value);
  }

  // How many of each result's values make a turn. Not a power of two, which would put a strip's
  // lines in the same cache sets.
  Index depth() const { return (plan.is_kept[kLast] ? 13 : 64) * kAxisChunk; }

  // The strips have lines of one length.
  void reduce_strips(std::span<const Lattice> strips, Total* totals) const {
    if (strips.empty()) return;
    const auto values = std::make_unique_for_overwrite<Value[]>(
        depth() * (plan.is_kept[kLast] ? kStripResults : 1));
    // Where order doesn't matter, slices start in different blocks, which are then fetched at once.
    constexpr Index kPhases = 13;
    const Lattice& first = strips.front();
    const Index turns = (first.size() / plan.width_of(first) + depth() - 1) / depth();
    const Index phase =
        AnyReducer::kOrdered ? 0 : (first.first[0] + first.first[1] + first.first[2]) % kPhases;
    for (Index turn = 0; turn < turns; ++turn) {
      const Index begin = (turn + turns * phase / kPhases) % turns * depth();
      Total* next = totals;
      for (const Lattice& strip : strips) {
        add_turn(strip, begin, values.get(), depth(),
                 std::exchange(next, next + plan.width_of(strip)));
      }
    }
  }

  // Adds up to `depth` of each result's values to its total. `values` has room for them.
  [[gnu::noinline]] void add_turn(const Lattice& strip, Index begin, Value* values, Index depth,
                                  Total* totals) const {
    const Index width = plan.width_of(strip);
    Stretch stretch{strip, begin};
    stretch.lattice.count[kLast] /= width;
    const Index count = stretch.count = std::min(depth, stretch.lattice.size() - begin);
    const Index across = plan.is_kept[kLast] ? width : 0;
    if (plan.copy.slot == kNoSlot) {
      evaluate(body, stretch, across, values, depth);
    } else if constexpr (ElementValue<Value>) {
      evaluate([copy = Array<Value, Rank>(plan.copy)](
                   const Point<Rank>& index) -> Value { return copy[index]; },
               stretch, across, values, depth);
    }
    if (context.written != 0) expect_no_writes();
    for (Index w = 0; w < width; ++w, ++stretch.lattice.first[kLast]) {
      for (Index done = 0; done < count; done += stretch.count) {
        stretch.begin = begin + done;
        stretch.count = AnyReducer::kOrdered ? std::min(kAxisChunk, count - done) : count;
        add_to(totals[w], values + w * depth + done, stretch);
      }
    }
  }

  void add_to(Total& total, const Value* values, const Stretch& stretch) const {
    const auto partial = reducer.fold(values, stretch);
    total ? reducer.template merge<Value>(*total, partial) : void(total.emplace(partial));
  }

  // Calls `source` on a stretch of `width` neighbouring lines, along the domain's rows. If that is
  // 0, the rows are parts of one line.
  template <class Source>
  [[gnu::noinline, TARN_INLINES_ALL]] static void evaluate(const Source& source,
                                                           const Stretch& stretch, Index width,
                                                           Value* values, Index depth) {
    begin_version<Version::kGeneral>();
    const Lattice& line = stretch.lattice;
    const bool across = width > 0;
    const Index stride = across ? depth : 1;
    const Index row_end = line.first[kLast] + line.count[kLast];
    Point4 next = line.at(stretch.begin);
    for (Index done = 0; done < stretch.count;) {
      const Index run = across ? width : std::min(stretch.count - done, row_end - next[kLast]);
      Point<Rank> index = narrow<Rank>(next);
      Value* value = values + done;
      for (const Index end = index.back() + run; index.back() < end;
           ++index.back(), value += stride)
        *value = source(index);
      done += across ? 1 : run;
      next[kLast] = line.first[kLast];
      for (int a = kLast - 1; a >= 0 && ++next[a] == line.first[a] + line.count[a]; --a)
        next[a] = line.first[a];
    }
  }

  template <auto kMember, class Result = void>
  static constexpr Kernel kernel_for() {
    return {.load = load<AxisReduction>,
            .unload = unload<AxisReduction>,
            .run_row = run_row<kMaxRank, Iterating<AxisReduction, kMember>, Result>,
            .is_read_only = true,
            .has_long_iterations = true};
  }

  static constexpr AxisKernels kernels() {
    AxisKernels all{kernel_for<&AxisReduction::run_result>(),
                    kernel_for<&AxisReduction::run_slice>()};
    all.indices = kernel_for<&AxisReduction::value_at>();
    all.serial = kernel_for<&AxisReduction::run_serially>();
    all.serial.is_read_only = false;
    all.serial.try_row = kernel_for<&AxisReduction::value_at, Value>().run_row;
    all.serial.value_size = sizeof(Value);
    if constexpr (ElementValue<Value>) {
      all.copy = kernel_for<&AxisReduction::run_copy>();
      all.value_type = element_type_of<Value>;
    }
    if constexpr (!AnyReducer::kOrdered) {
      all.bundles = kernel_for<&AxisReduction::run_bundle, Bundle>();
      all.bundles.value_size = sizeof(Bundle);
      all.bundles.fold = fold;
      all.bundles.merge = merge;
      all.finish = finish;
    }
    return all;
  }
};

template <class State>
inline constexpr AxisKernels kAxisKernels = State::kernels();

// Reduces `axes` into an array of T's, whose domain is `results`.
template <class T, int Rank, class Operator, class Body, class... Arguments>
void reduce_along(const LoopOver<Rank>& loop, std::span<const int> axes, Slot into,
                  const AnyDomain& results, const Operator& given, const Body& body,
                  const Arguments&... arguments) {
  check_captures<Body>();
  const auto reducer = reducer_for(given);
  using State = AxisReduction<Rank, T, std::remove_const_t<decltype(reducer)>,
                              Bound<Rank, Body, Arguments...>>;
  const LentArguments<Arguments...> lent(arguments...);
  run_along(loop.source, kAxisKernels<State>, loop.domain.erased(), axes, into, results,
            packed(reducer, body, arguments...));
}

}  // namespace tarn::detail
