// Gathering the elements that meet a test.
#pragma once

#include <numeric>

#include "tarn/detail/portions.hpp"

namespace tarn {
namespace detail {

// Tiles that follow each other in the array's row-major order.
Point4 sides_in_order(const AnyDomain& domain);
// Throws unless the array has room for so many.
void expect_room(const Cutting& cutting, Slot into, Index count);

// One loop counts each tile's, and the next writes them. `pick(value, position)` gives what to
// keep.
template <class T, int Rank, class U, class Test, class Pick>
Index select(Cutting cutting, const Array<T, Rank>& from, const Array<U, 1>& into, const Test& test,
             const Pick& pick) {
  check_captures<Test>();
  static_assert(std::is_invocable_r_v<bool, const Test&, T>,
                "the test takes an element's value, and returns whether to select it");
  cutting.sides = sides_in_order(from.domain().erased());
  const Operand read = Operand::of(from, true, false);
  const auto count = [test](const Share<Rank>& share) {
    Index found = 0;
    for (const T value : share.portions[0].template as<const T>()) found += test(value) ? 1 : 0;
    return found;
  };
  const auto write = [=](const Share<Rank>& share, const std::vector<Index>& starts) {
    const Portion& tile = share.portions[0];
    Index position = 0;
    for (int a = 0; a < kMaxRank; ++a) position = position * read.extents[a] + tile.first[a];
    std::vector<U> kept(tile.size());
    Index found = 0;
    for (const T value : tile.as<const T>()) {
      kept[found] = pick(value, position++);
      found += test(value) ? 1 : 0;
    }
    if (found != starts[share.number + 1] - starts[share.number])
      refuse_body("the test gave two answers for one value");
    put_last(into.slot(), {{0, 0, 0, starts[share.number]}, {1, 1, 1, found}},
             std::as_bytes(std::span(kept).first(found)));
  };
  std::vector<Index> starts;
  run_parts(cutting.verb, cutting.source, [&] {
    starts = for_portions<Rank, 1>(cutting, {read}, count);
    starts.push_back(0);
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), Index{0});
    expect_room(cutting, into.slot(), starts.back());
    if (starts.back() > 0) for_portions<Rank, 1>(cutting, {read}, write, starts);
  });
  return starts.back();
}

}  // namespace detail

// Copies the elements for which `test(value)` holds to the start of `into`, in row-major order, and
// returns how many there are. The rest of `into` stays as it is. If it is too short, this throws
// and writes nothing. The test is a body, and is called twice for each element.
template <class T, int Rank, class Test>
Index select(const Array<T, Rank>& from, const Array<T, 1>& into, Test test,
             const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
  return detail::select({"select", {file, line}, Rank}, from, into, test,
                        [](T value, Index) { return value; });
}

// The same, but it writes their row-major positions.
template <class T, int Rank, class Test>
Index select_positions(const Array<T, Rank>& from, const Array<Index, 1>& into, Test test,
                       const char* file = __builtin_FILE(), int line = __builtin_LINE()) {
  return detail::select({"select_positions", {file, line}, Rank}, from, into, test,
                        [](T, Index position) { return position; });
}

}  // namespace tarn
