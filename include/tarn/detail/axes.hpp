// Reductions along some of a domain's axes.
//
// They first run as a loop over *slices*. The results are cut as the domain's blocks are, and a
// slice is some of the results under one block. It runs beside one of the blocks that it reads, and
// walks them along their rows. That is invisible unless the body writes or fails. Then the loop
// fails, which writes nothing, and is run again with one iteration for each result.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>

#include "tarn/array.hpp"
#include "tarn/loops.hpp"
#include "tarn/reducers.hpp"

namespace tarn::detail {

// An operator's values are folded this many at a time, and the folds are merged from the left.
// Changing it changes users' answers.
inline constexpr Index kAxisChunk = 32;

// A strip is up to this many results, next to each other along the domain's last axis.
inline constexpr Index kStripResults = 32;

struct AxisPlan {
  Point4 extents{};
  Point4 kept{};  // The axes of rank 4 that the results keep, in order.
  std::array<bool, kMaxRank> is_kept{};
  Point4 block{};
  Index slices = 1;  // Under each block.
  Index homes = 1;   // How many blocks share those slices out.
};

// Throws unless the axes and the result's extents fit the domain.
AxisPlan plan_axes(const AnyDomain& domain, std::span<const int> reduced, const AnyDomain& result);

// Runs `kernel` over the slices. Its state is a finished plan and then `packed`. Returns false,
// having written nothing, if the loop must be run result by result instead.
bool run_slices(SourceLine source, const Kernel& kernel, const AnyDomain& domain, AxisPlan plan,
                const std::vector<std::byte>& packed);

// The strips of one iteration of that loop, which may have none. Each spans the reduced axes.
std::vector<Lattice> strips_of(const AxisPlan& plan, const Point4& iteration);

template <int Rank, class T, int Kept, class AnyReducer, class BoundBody>
struct AxisReduction {
  using Value = decltype(std::declval<BoundBody>()(Point<Rank>{}));
  using Total = std::optional<typename AnyReducer::template Partial<Value>>;
  static constexpr int kLast = kMaxRank - 1;

  AxisPlan plan;
  Array<T, Kept> into;
  AnyReducer reducer;
  BoundBody body;

  static AxisReduction unpacked(const std::byte*& in) {
    return {unpack<AxisPlan>(in), unpack<Array<T, Kept>>(in), unpack<AnyReducer>(in),
            BoundBody::unpacked(in)};
  }

  void run_result(const Point<Kept>& result) const {
    Lattice line{.count = plan.extents};
    for (int a = 0; a < Kept; ++a) {
      line.first[plan.kept[a]] = result[a];
      line.count[plan.kept[a]] = 1;
    }
    std::array<Value, kAxisChunk> values;  // Few, because a suspended iteration's stack is copied.
    Total total;
    reduce_strip(line, values.data(), kAxisChunk, &total);
    into[result] = answer_of(total);
  }

  void run_slice(const Point<Rank>& iteration) const {
    const std::vector<Lattice> strips = strips_of(plan, widen<Rank>(iteration, 0));
    if (strips.empty()) return;
    // Not a power of two, which would put a strip's lines in the same cache sets.
    const Index depth = (plan.is_kept[kLast] ? 13 : 64) * kAxisChunk;
    const Index widest = plan.is_kept[kLast] ? std::min(kStripResults, plan.block[kLast]) : 1;
    const auto values = std::make_unique_for_overwrite<Value[]>(depth * widest);
    std::vector<Total> totals(widest);
    std::vector<T> answers;
    for (const Lattice& strip : strips) {
      reduce_strip(strip, values.get(), depth, totals.data());
      for (Index w = 0; w < width_of(strip); ++w) answers.push_back(answer_of(totals[w]));
      if (context.written != 0) throw Error("the body writes, so its results must be kept apart");
    }
    auto next = answers.begin();
    for (const Lattice& strip : strips) {
      Point<Kept> result{};
      for (int a = 0; a < Kept; ++a) result[a] = strip.first[plan.kept[a]];
      for (Index w = 0; w < width_of(strip); ++w, ++result.back()) into[result] = *next++;
    }
  }

  Index width_of(const Lattice& strip) const {
    return plan.is_kept[kLast] ? strip.count[kLast] : 1;
  }

  static T answer_of(const Total& total) {
    return static_cast<T>(answer<AnyReducer, Value, Rank>(total ? &*total : nullptr));
  }

  // `values` has room for `depth` of each result's values.
  [[gnu::noinline]] void reduce_strip(const Lattice& strip, Value* values, Index depth,
                                      Total* totals) const {
    const Index width = width_of(strip);
    Lattice line = strip;
    line.count[kLast] /= width;
    for (Index w = 0; w < width; ++w) totals[w].reset();
    // Where order doesn't matter, strips start in different blocks, which are then fetched at once.
    constexpr Index kPhases = 13;
    const Index turns = (line.size() + depth - 1) / depth;
    const Index phase =
        AnyReducer::kOrdered ? 0 : (line.first[0] + line.first[1] + line.first[2]) % kPhases;
    for (Index turn = 0; turn < turns; ++turn) {
      const Index begin = (turn + turns * phase / kPhases) % turns * depth;
      const Index count = std::min(depth, line.size() - begin);
      evaluate({line, begin, count}, width, values, depth);
      Stretch stretch{line};
      for (Index w = 0; w < width; ++w, ++stretch.lattice.first[kLast]) {
        for (Index done = 0; done < count; done += stretch.count) {
          stretch.begin = begin + done;
          stretch.count = AnyReducer::kOrdered ? std::min(kAxisChunk, count - done) : count;
          const auto partial = reducer.fold(values + w * depth + done, stretch);
          totals[w] ? reducer.template merge<Value>(*totals[w], partial)
                    : void(totals[w].emplace(partial));
        }
      }
    }
  }

  // Calls the body on a stretch of `width` neighbouring lines, along the domain's rows.
  [[gnu::noinline, gnu::flatten]] void evaluate(const Stretch& stretch, Index width, Value* values,
                                                Index depth) const {
    assume_no_window();
    const std::conditional_t<BoundBody::kIsPlain, BoundBody, const BoundBody&> local = body;
    const Lattice& line = stretch.lattice;
    const bool across = plan.is_kept[kLast];
    const Index stride = across ? depth : 1;
    Point4 next = line.at(stretch.begin);
    for (Index done = 0; done < stretch.count;) {
      const Index run =
          across ? width : std::min(stretch.count - done, line.count[kLast] - next[kLast]);
      Point<Rank> index = narrow<Rank>(next);
      Value* value = values + done;
      for (const Index end = index.back() + run; index.back() < end;
           ++index.back(), value += stride)
        *value = local(index);
      done += across ? 1 : run;
      next[kLast] = line.first[kLast];
      for (int a = kLast - 1; a >= 0 && ++next[a] == line.first[a] + line.count[a]; --a)
        next[a] = line.first[a];
    }
  }
};

// Makes one of those members a loop's body.
template <class State, auto kMember>
struct Iterating {
  static constexpr bool kIsPlain = false;
  State state;

  static Iterating unpacked(const std::byte*& in) { return {State::unpacked(in)}; }
  void operator()(const auto& index) const { (state.*kMember)(index); }
};

}  // namespace tarn::detail
