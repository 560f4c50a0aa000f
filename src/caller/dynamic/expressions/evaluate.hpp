// Computes some elements of an expression, in a loop's body. It does many at once, so that finding
// out what a node is costs little beside the arithmetic.
#pragma once

#include <utility>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// In a row and in a tile. They are few, because a suspended iteration's stack is copied.
inline constexpr int kMostLanes = 64;
inline constexpr int kMostInTile = 2048;

// The indices that are computed together: some rows of `count` lanes each.
struct Lanes {
  struct Axis {
    Index first = 0;
    Index step = 0;
    Index down = 0;                 // From one row to the next, or 0 if there is only one.
    const Index* listed = nullptr;  // If not null, it gives every row, in place of the others.

    // In the first row.
    Index at(Index lane) const { return listed != nullptr ? listed[lane] : first + step * lane; }
    bool varies() const { return listed != nullptr || step != 0; }
  };

  // A node's values at these indices.
  struct Known {
    const Node* node = nullptr;
    const double* values = nullptr;
    const Known* next = nullptr;
  };

  int count = 1;
  int rows = 1;
  std::array<Axis, kMaxAxes> axes{};
  const Known* known = nullptr;

  int size() const { return count * rows; }
  // Part of the first row.
  Lanes some(int first, int how_many) const {
    Lanes part{how_many, 1, axes};
    for (Axis& axis : part.axes) {
      axis.first += axis.step * first;
      if (axis.listed != nullptr) axis.listed += first;
    }
    return part;
  }
  Lanes some_rows(int first, int how_many) const {
    Lanes part{count, how_many, axes};
    for (Axis& axis : part.axes) {
      axis.first += axis.down * first;
      if (how_many == 1) axis.down = 0;
    }
    return part;
  }
};

// Gives one value for each lane, row after row.
void evaluate(const Node& node, const Lanes& lanes, double* out);
void evaluate_reduction(const Node& node, const Lanes& lanes, double* out);
// The same, for a node that can do only one row at a time.
void evaluate_by_rows(const Node& node, const Lanes& lanes, double* out);

template <int kSize, class Use>
[[gnu::noinline]] void with_space_for(const Use& use) {
  std::array<double, kSize> space;
  use(space.data());
}

// Calls `use` with space on the stack for `kEach` values in each of up to a tile's lanes.
template <int kEach = 1, class Use>
void with_space(Index lanes, const Use& use) {
  lanes <= kMostLanes ? with_space_for<kEach * kMostLanes>(use)
                      : with_space_for<kEach * kMostInTile>(use);
}

}  // namespace tarn::dynamic
