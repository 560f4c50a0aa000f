#pragma once

#include <cerrno>
#include <compare>

#include "base/wire.hpp"
#include "tarn/types.hpp"

namespace tarn::worker {

// What a mathematical function has left in errno, in a parallel launch.
struct MathError {
  Index iteration = 0;  // By the end of this one. A pass counts on through its sweeps.
  int number = 0;
  TARN_FIELDS(iteration, number)

  static bool is_one(int error_number) { return error_number == EDOM || error_number == ERANGE; }

  auto operator<=>(const MathError&) const = default;
};

}  // namespace tarn::worker
