// Linear prediction along one axis. Values and residuals are wrapping integers, and a prediction
// has the same bits on every machine, so it is undone exactly.
#pragma once

#include <vector>

#include "base/codec/elements.hpp"

namespace tarn::codec {

inline constexpr int kMaxOrder = 16;
inline constexpr std::size_t kWidestVector = 8;  // In words.

// Order 0 predicts zero. A higher order n predicts the previous value, plus a weighted sum of the
// n - 1 differences before that. Position i of a line has only i values before it, so it uses order
// min(i, order).
struct Predictor {
  std::uint8_t order = 0;
  std::uint8_t fraction_bits = 0;
  // The weights for orders 2, 3 and so on, each from the nearest difference to the farthest.
  std::vector<std::int32_t> weights;
  // For each lower order, by how many half bits its residuals are larger than the full order's.
  std::vector<std::uint8_t> excess;
  TARN_FIELDS(order, fraction_bits, weights, excess)

  static constexpr std::size_t weights_below(std::size_t order) {
    return order < 2 ? 0 : (order - 1) * (order - 2) / 2;
  }
  bool is_valid() const {
    return order <= kMaxOrder && fraction_bits < 32 && excess.size() == order &&
           weights.size() == weights_below(order + 1U);
  }
};

using Predictors = std::array<Predictor, kMaxRank>;

// How the weighted sum is worked out.
enum class Arithmetic : std::uint8_t {
  kWords,    // Encoding 2. Most processors have no vector multiplication of words.
  kDoubles,  // Unfused, and rounded to nearest. It suits differences below kLargestDifference.
};

inline constexpr double kLargestDifference = 0x1p51;

// `values` is from a Workspace, and holds `length` rows of `width`. Prediction runs down columns.
void to_residuals(const Predictor& predictor, Word* values, std::size_t length, std::size_t width);
// If the values are in the cache, `upcoming` may give each row 32 words to ask for meanwhile.
void from_residuals(Arithmetic arithmetic, const Predictor& predictor, Word* values,
                    std::size_t length, std::size_t width, const Word* const* upcoming = nullptr);

}  // namespace tarn::codec
