#include "base/codec/predictor.hpp"

#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/codec/predictor.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<Word, kWidestVector>;
using Vector = hn::Vec<Words>;
constexpr std::size_t kLanes = hn::MaxLanes(Words());
// Enough independent sums to keep the arithmetic units busy.
constexpr std::size_t kMostVectors = std::min<std::size_t>(32 / kLanes, 8);
constexpr std::size_t kRowsAhead = 4;

// Each is one Arithmetic. A Term is a weight, a difference, or a sum of their products.
struct InDoubles {
  using Term = double;
  using Terms = hn::Rebind<double, Words>;

  // Adding this to a number below 2^51 rounds it to an integer, which the low bits then hold.
  static constexpr double kRounder = 0x1.8p52;
  static constexpr Word kRounderBits = std::bit_cast<Word>(kRounder);

  static Term weight(std::int32_t stored, int fraction_bits) {
    return stored / static_cast<double>(Word{1} << fraction_bits);
  }
  // A difference of more than 52 bits wraps. That spoils the prediction, but it stays finite.
  static HWY_INLINE hn::Vec<Terms> term(Vector difference) {
    const auto low = hn::And(difference, hn::Set(Words(), (Word{1} << 52) - 1));
    return hn::Sub(hn::BitCast(Terms(), hn::Xor(low, hn::Set(Words(), kRounderBits))),
                   hn::Set(Terms(), kRounder));
  }
  static HWY_INLINE Vector rounded(hn::Vec<Terms> sum, int /*fraction_bits*/) {
    return hn::Sub(hn::BitCast(Words(), hn::Add(sum, hn::Set(Terms(), kRounder))),
                   hn::Set(Words(), kRounderBits));
  }
};

struct InWords {
  using Term = Word;
  using Terms = Words;

  static Term weight(std::int32_t stored, int /*fraction_bits*/) { return stored; }
  static HWY_INLINE Vector term(Vector difference) { return difference; }
  static HWY_INLINE Vector rounded(Vector sum, int fraction_bits) {
    const auto biased = hn::Add(sum, hn::Set(Words(), Word{1} << fraction_bits >> 1));
    return hn::BitCast(Words(), hn::ShiftRightSame(hn::BitCast(hn::RebindToSigned<Words>(), biased),
                                                   fraction_bits));
  }
};

// Runs a predictor down the columns of `length` rows of `width`.
template <class Numbers, bool kUndo>
class Filter {
 public:
  Filter(const Predictor& predictor, std::size_t length, std::size_t width,
         const Word* const* upcoming = nullptr)
      : order_(predictor.order),
        fraction_bits_(predictor.fraction_bits),
        length_(length),
        width_(width),
        upcoming_(upcoming) {
    for (std::size_t i = 0; i < predictor.weights.size(); ++i)
      weights_[i] = Numbers::weight(predictor.weights[i], fraction_bits_);
  }

  void run(Word* values) const {
    std::size_t column = 0;
    for (; column + kMostVectors * kLanes <= width_; column += kMostVectors * kLanes)
      run_strip<kMostVectors, true>(values + column, 0);
    for (; column + 2 * kLanes <= width_; column += 2 * kLanes)
      run_strip<2, true>(values + column, 0);
    for (; column < width_; column += kLanes)
      run_strip<1, false>(values + column, std::min(width_ - column, kLanes));
  }

 private:
  using Term = typename Numbers::Term;
  using Terms = typename Numbers::Terms;

  // Takes kVectors vectors of columns at once: all of them, or only the first `columns`.
  template <std::size_t kVectors, bool kWhole>
  HWY_NOINLINE void run_strip(Word* values, std::size_t columns) const {
    const Words d;
    const auto [full_order, length, width] = std::tuple(order_, length_, width_);
    const int fraction_bits = fraction_bits_;
    hn::Vec<Terms> recent[kMaxOrder][kVectors];  // Differences, by row modulo kMaxOrder.
    Vector previous[kVectors];
    for (std::size_t v = 0; v < kVectors; ++v) previous[v] = hn::LoadU(d, values + v * kLanes);

    for (std::size_t i = 1; i < length; ++i) {
      const std::size_t ahead = i + kRowsAhead;
      const std::size_t coming =
          ahead < length ? ahead * width : (ahead - length) * width + kVectors * kLanes;
      const Word* const wanted = upcoming_ != nullptr ? upcoming_[i] : values + coming;
      for (std::size_t at = 0; at < kVectors * kLanes; at += 8) __builtin_prefetch(wanted + at, 1);

      hn::Vec<Terms> sums[kVectors];
      add_up<kVectors>(recent, i, std::min(i, full_order), sums);
      Word* row = values + i * width;
#pragma GCC unroll 8
      for (std::size_t v = 0; v < kVectors; ++v) {
        const auto expected = Numbers::rounded(sums[v], fraction_bits);
        const auto in = hn::LoadU(d, row + v * kLanes);
        const auto difference = kUndo ? hn::Add(in, expected) : hn::Sub(in, previous[v]);
        previous[v] = kUndo ? hn::Add(previous[v], difference) : in;
        recent[i % kMaxOrder][v] = Numbers::term(difference);
        auto out = kUndo ? previous[v] : hn::Sub(difference, expected);
        if constexpr (!kWhole) out = hn::IfThenElse(hn::FirstN(d, columns), out, in);
        hn::StoreU(out, d, row + v * kLanes);
      }
    }
  }

  // The order of the additions is part of the format. The nearest difference comes last, because
  // when undoing it has only just been computed.
  template <std::size_t kVectors>
  HWY_INLINE void add_up(const hn::Vec<Terms> (*recent)[kVectors], std::size_t row,
                         std::size_t order, hn::Vec<Terms>* sums) const {
    const Term* weight = weights_.data() + Predictor::weights_below(order);
    for (std::size_t v = 0; v < kVectors; ++v) sums[v] = hn::Zero(Terms());
    for (std::size_t back = order - 1; back > 0; --back) {
      const auto factor = hn::Set(Terms(), weight[back - 1]);
      const auto* terms = recent[(row - back) % kMaxOrder];
#pragma GCC unroll 8
      for (std::size_t v = 0; v < kVectors; ++v)
        sums[v] = hn::Add(sums[v], hn::Mul(terms[v], factor));
    }
  }

  std::size_t order_;
  int fraction_bits_;
  std::size_t length_;
  std::size_t width_;
  const Word* const* upcoming_;
  std::array<Term, Predictor::weights_below(kMaxOrder + 1)> weights_;
};

void apply(const Predictor& predictor, Word* values, std::size_t length, std::size_t width) {
  Filter<InDoubles, false>(predictor, length, width).run(values);
}

void undo(Arithmetic arithmetic, const Predictor& predictor, Word* values, std::size_t length,
          std::size_t width, const Word* const* upcoming) {
  if (arithmetic == Arithmetic::kDoubles) {
    Filter<InDoubles, true>(predictor, length, width, upcoming).run(values);
  } else {
    Filter<InWords, true>(predictor, length, width, upcoming).run(values);
  }
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

void to_residuals(const Predictor& predictor, Word* values, std::size_t length, std::size_t width) {
  if (predictor.order > 0) TARN_DISPATCH(apply)(predictor, values, length, width);
}

void from_residuals(Arithmetic arithmetic, const Predictor& predictor, Word* values,
                    std::size_t length, std::size_t width, const Word* const* upcoming) {
  if (predictor.order > 0)
    TARN_DISPATCH(undo)(arithmetic, predictor, values, length, width, upcoming);
}

}  // namespace tarn::codec
#endif
