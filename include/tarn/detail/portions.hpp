// Loops whose iterations each work on a box of some arrays, in plain memory.
//
// Such a loop is an ordinary one. Its iteration gets its *portion* of each array, calls the work,
// and puts the portions back. So it means what a forall with those reads and assignments would.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "tarn/array.hpp"
#include "tarn/collect.hpp"

namespace tarn {

// As the side of a tile: all of that axis.
inline constexpr Index kWhole = std::numeric_limits<Index>::max();

namespace detail {

// An array that is cut into portions. One that is neither read nor written has only their boxes.
struct Operand {
  template <class T, int Rank>
  static Operand of(const Array<T, Rank>& array, bool is_read, bool is_written) {
    return {array.slot(), widen<Rank>(array.domain().extents(), 1), is_read, is_written,
            array.slot(), is_read || is_written ? sizeof(T) : 0};
  }

  Slot slot = kNoSlot;
  Point4 extents{};
  bool is_read = false;
  bool is_written = false;
  Slot source = kNoSlot;  // The array that it is read from, which may be a copy with other blocks.
  std::size_t element_size = 0;
};

// How the arrays are cut into tiles. There is an iteration for each.
struct Cutting {
  const char* verb = "";
  SourceLine source;
  int rank = 1;
  Point4 sides{1, 1, 1, 1};
  int line_axis = -1;       // If there is one, the iterations' indices leave it out.
  bool may_restack = true;  // It takes a temporary array.
};

// What an iteration needs of that.
struct Tiling {
  Point4 sides{};
  Point4 iterations{};
  int line_axis = -1;
};

// Row-major values, which begin at a multiple of 64 bytes.
struct Portion {
  Point4 first;
  Point4 extents;
  void* values;

  Index size() const { return Lattice{.count = extents}.size(); }
  template <class T>
  std::span<T> as() const {
    return {static_cast<T*>(values), static_cast<std::size_t>(size())};
  }
};

// For the running iteration. Those that are not read are zeros. They last as long as the result.
std::unique_ptr<std::byte[]> get_portions(const Tiling& tiling, std::span<const Operand> operands,
                                          const Point4& index, Portion* portions);
void put_portions(std::span<const Operand> operands, const Portion* portions);
// As Array::put, with no limit on the iteration's writes. It may not go on to use the array.
void put_last(Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values);

// Throws unless the operands suit the cutting. The kernel's state is a Tiling, the operands and
// then `packed`. If it gives results, the loop's extents come first.
std::vector<std::byte> run_cut(const Cutting& cutting, const Kernel& kernel,
                               std::vector<Operand> operands, const std::vector<std::byte>& packed);

// Copies an array, block by block, into one of the same type and extents that has other blocks.
void copy_by_blocks(Cutting cutting, Slot from, Slot into);

// Runs several loops as the parts of one. After a conflict, `parts` is called again.
void run_parts(const char* verb, SourceLine source, const std::function<void()>& parts);

// The side of tiles that go evenly into blocks of this side, if they can, and are at most `most`.
constexpr Index side_within(Index block, Index most) {
  constexpr Index kShortestWorthFollowing = 4096;
  if (block < kShortestWorthFollowing && most >= 4 * kShortestWorthFollowing) return most / 4;
  while (block > most) block = (block + 1) / 2;
  return block;
}

// What one of them works on.
template <int Rank>
struct Share {
  Point<Rank> index;
  Index number;  // Its row-major position in the loop.
  const Portion* portions;
};

template <int Rank, std::size_t kMostOperands, class Work, class... Arguments>
struct OnPortions {
  using Value = std::invoke_result_t<const Work&, const Share<Rank>&, const Arguments&...>;

  Tiling tiling;
  std::vector<Operand> operands;
  Bound<Rank, Work, Arguments...> bound;

  static OnPortions unpacked(const std::byte*& in) {
    return {unpack<Tiling>(in), unpack<std::vector<Operand>>(in), decltype(bound)::unpacked(in)};
  }

  Value operator()(const Point<Rank>& index) const {
    std::array<Portion, kMostOperands> portions;
    const auto memory = get_portions(tiling, operands, widen<Rank>(index, 0), portions.data());
    Share<Rank> share{index, 0, portions.data()};
    for (int a = 0; a < Rank; ++a)
      share.number = share.number * tiling.iterations[kMaxRank - Rank + a] + index[a];
    if constexpr (std::is_void_v<Value>) {
      call(share, std::index_sequence_for<Arguments...>{});
      put_portions(operands, portions.data());
    } else {
      return call(share, std::index_sequence_for<Arguments...>{});
    }
  }

  template <std::size_t... kPlaces>
  Value call(const Share<Rank>& share, std::index_sequence<kPlaces...> /*places*/) const {
    return bound.body(share, lent_or<kPlaces>(std::get<kPlaces>(bound.arguments))...);
  }
};

template <int Rank, class State, class Value>
inline constexpr Kernel kPortionsKernel{.load = load<State>,
                                        .unload = unload<State>,
                                        .run_row = run_row<Rank, State, Value>,
                                        .is_read_only = true,
                                        .has_long_iterations = true};

template <int Rank, class State>
inline constexpr Kernel kCollectingPortionsKernel = [] {
  Kernel kernel = kPortionsKernel<Rank, State, typename State::Value>;
  kernel.add_answer = Plain<typename State::Item> ? State::add_answer : nullptr;
  kernel.answer_may_be_unset = has_struct<typename State::Item>();
  kernel.value_size = sizeof(typename State::Value);
  kernel.fold = State::fold;
  kernel.merge = State::merge;
  return kernel;
}();

// Calls `work(share, arguments...)` in a loop of that rank. If it returns values, this collects
// them, and no operand may be written.
template <int Rank, std::size_t kMostOperands, class Work, class... Arguments>
auto for_portions(const Cutting& cutting, std::vector<Operand> operands, const Work& work,
                  const Arguments&... arguments) {
  check_captures<Work>();
  using State = OnPortions<Rank, kMostOperands, Work, Arguments...>;
  const LentArguments<Arguments...> lent(arguments...);
  if constexpr (std::is_void_v<typename State::Value>) {
    run_cut(cutting, kPortionsKernel<Rank, State, void>, std::move(operands),
            packed(work, arguments...));
  } else {
    using Collected = Collection<Rank, State>;
    return Collected::in_order(run_cut(cutting, kCollectingPortionsKernel<Rank, Collected>,
                                       std::move(operands), packed(work, arguments...)));
  }
}

}  // namespace detail
}  // namespace tarn
