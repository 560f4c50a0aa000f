// Computes some elements of an expression, in a loop's body. It does many at once, so that finding
// out what a node is costs little beside the arithmetic.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// Few, because a suspended iteration's stack is copied.
inline constexpr int kMostLanes = 64;

// The indices that are computed together.
struct Lanes {
  struct Axis {
    Index first = 0;
    Index step = 0;
    const Index* listed = nullptr;  // If not null, it takes the place of the others.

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
  std::array<Axis, kMaxAxes> axes{};
  const Known* known = nullptr;

  Lanes some(int first, int how_many) const {
    Lanes part{how_many, axes};
    for (Axis& axis : part.axes) {
      axis.first += axis.step * first;
      if (axis.listed != nullptr) axis.listed += first;
    }
    return part;
  }
};

// Gives one value for each lane.
void evaluate(const Node& node, const Lanes& lanes, double* out);
void evaluate_reduction(const Node& node, const Lanes& lanes, double* out);

}  // namespace tarn::dynamic
