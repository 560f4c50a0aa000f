#include "codec/predictor.hpp"

#include "simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/predictor.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<Word, 8>;
using Vector = hn::Vec<Words>;
constexpr std::size_t kLanes = hn::MaxLanes(Words());

using Weights = std::array<Word, Predictor::weights_below(kMaxOrder + 1)>;

// Runs down kVectors vectors of columns at once, of which only the first `columns` are wanted.
template <bool kUndo, std::size_t kVectors, bool kWhole>
void run_strip(const Predictor& predictor, const Weights& weights, Word* values, std::size_t length,
               std::size_t width, std::size_t columns) {
  const Words d;
  const int shift = predictor.fraction_bits;
  const std::size_t full_order = predictor.order;
  const auto half = hn::Set(d, Word{1} << shift >> 1);
  // Each difference is held twice, so that the last kMaxOrder are always side by side.
  Vector differences[2 * kMaxOrder][kVectors];
  Vector previous[kVectors];
  for (std::size_t v = 0; v < kVectors; ++v) previous[v] = hn::LoadU(d, values + v * kLanes);

  for (std::size_t i = 1; i < length; ++i) {
    Word* row = values + i * width;
    const std::size_t order = std::min(i, full_order);
    const Word* weight = weights.data() + Predictor::weights_below(order);
    const std::size_t slot = i % kMaxOrder;
    Vector sums[kVectors];
    for (std::size_t v = 0; v < kVectors; ++v) {
      sums[v] = half;
      __builtin_prefetch(row + (kVectors + v) * kLanes, 1, 2);
    }
    // The nearest comes last, because when undoing it has only just been computed.
    for (std::size_t back = order - 1; back > 0; --back) {
      const auto factor = hn::Set(d, weight[back - 1]);
      for (std::size_t v = 0; v < kVectors; ++v) {
        sums[v] = hn::Add(sums[v], hn::Mul(differences[slot + kMaxOrder - back][v], factor));
      }
    }
    for (std::size_t v = 0; v < kVectors; ++v) {
      const auto sum = hn::BitCast(hn::RebindToSigned<Words>(), sums[v]);
      const auto expected = hn::BitCast(d, hn::ShiftRightSame(sum, shift));
      const auto in = hn::LoadU(d, row + v * kLanes);
      const auto difference = kUndo ? hn::Add(in, expected) : hn::Sub(in, previous[v]);
      previous[v] = kUndo ? hn::Add(previous[v], difference) : in;
      differences[slot][v] = differences[slot + kMaxOrder][v] = difference;
      auto out = kUndo ? previous[v] : hn::Sub(difference, expected);
      if constexpr (!kWhole) out = hn::IfThenElse(hn::FirstN(d, columns), out, in);
      hn::StoreU(out, d, row + v * kLanes);
    }
  }
}

template <bool kUndo>
void run(const Predictor& predictor, Word* values, std::size_t length, std::size_t width) {
  Weights weights;
  std::ranges::copy(predictor.weights, weights.begin());
  std::size_t column = 0;
  for (; column + 4 * kLanes <= width; column += 4 * kLanes) {
    run_strip<kUndo, 4, true>(predictor, weights, values + column, length, width, 4 * kLanes);
  }
  for (; column < width; column += kLanes) {
    run_strip<kUndo, 1, false>(predictor, weights, values + column, length, width,
                               std::min(width - column, kLanes));
  }
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

void to_residuals(const Predictor& predictor, Word* values, std::size_t length, std::size_t width) {
  if (predictor.order > 0) TARN_DISPATCH(run<false>)(predictor, values, length, width);
}

void from_residuals(const Predictor& predictor, Word* values, std::size_t length,
                    std::size_t width) {
  if (predictor.order > 0) TARN_DISPATCH(run<true>)(predictor, values, length, width);
}

}  // namespace tarn::codec
#endif
