#include "tarn/detail/exact_sum.hpp"

#include "base/exact/terms.hpp"
#include "base/exact/window.hpp"

namespace tarn::detail {
namespace {

using exact::Format;
using exact::Term;
using exact::Uint128;

constexpr int kDigitBits = 32;
constexpr std::uint64_t kDigitMask = 0xffffffff;
// Digit 0 lies below the smallest subnormal, to leave room for the bottom of any window.
constexpr int kLowestExponent = -1074 - 64;
// Two sums that are each this far from their last carry can still be merged without overflow.
constexpr std::uint32_t kMaxAdditionsBetweenCarries = 1U << 29;
// With more windows than this, adding a run's values one at a time is quicker.
constexpr int kMaxWindows = 6;

enum Seen : std::uint32_t {
  kMinusZero = 1,
  kOtherFinite = 2,
  kPlusInfinity = 4,
  kMinusInfinity = 8,
  kNan = kPlusInfinity | kMinusInfinity,
};

}  // namespace

static_assert(std::is_trivially_copyable_v<ExactSum>);
static_assert(std::has_unique_object_representations_v<ExactSum>);

inline void ExactSum::add_scaled(std::int64_t value, int exponent) {
  const auto position = static_cast<unsigned>(exponent - kLowestExponent);
  const unsigned shift = position % kDigitBits;
  const std::int64_t upper = value >> (kDigitBits - shift);
  std::uint64_t* digit = &digits_[position / kDigitBits];
  digit[0] += (static_cast<std::uint64_t>(value) << shift) & kDigitMask;
  digit[1] += static_cast<std::uint64_t>(upper) & kDigitMask;
  digit[2] += static_cast<std::uint64_t>(upper >> kDigitBits);
  if (++additions_since_carry_ >= kMaxAdditionsBetweenCarries) carry();
}

// Afterwards only the last digit has an upper half, which gives the sign.
void ExactSum::carry() {
  for (std::size_t i = 0; i + 1 < digits_.size(); ++i) {
    digits_[i + 1] +=
        static_cast<std::uint64_t>(static_cast<std::int64_t>(digits_[i]) >> kDigitBits);
    digits_[i] &= kDigitMask;
  }
  additions_since_carry_ = 0;
}

template <class Float>
inline void ExactSum::add_one(Float value) {
  const Term term = exact::term_of(value);
  if (exact::exponent_field(value) == Format<Float>::kSpecialField) [[unlikely]] {
    const Seen infinity = exact::is_negative(value) ? kMinusInfinity : kPlusInfinity;
    seen_ |= (term.significand & Format<Float>::kFractionMask) != 0 ? kNan : infinity;
    return;
  }
  seen_ |= term.significand == 0 && exact::is_negative(value) ? kMinusZero : kOtherFinite;
  add_scaled(term.significand, term.exponent);
}

template <class Float>
void ExactSum::add_run(const Float* values, std::size_t count) {
  constexpr int kWindowFields = exact::kWindowDepth + 1;
  while (count >= exact::kRunStep && (seen_ & kNan) != kNan) {
    const std::size_t run = std::min(count - count % exact::kRunStep, exact::kMaxRun);
    const auto [lowest, highest] = exact::field_range(values, run);
    const bool zero_signs_matter = highest == 0 && (seen_ & kOtherFinite) == 0;
    if (zero_signs_matter || highest == Format<Float>::kSpecialField ||
        highest - lowest >= kMaxWindows * kWindowFields) {
      for (std::size_t i = 0; i < run; ++i) add_one(values[i]);
    } else if (const int exponent = highest - Format<Float>::kBias + Format<Float>::kFractionBits;
               lowest > 1 && highest - lowest <= exact::kSplitDepth && std::abs(exponent) <= 900) {
      seen_ |= kOtherFinite;
      const exact::SplitSum sum = exact::split_sum(values, run, exponent);
      add_scaled(sum.high, sum.high_exponent);
      add_scaled(sum.low, sum.low_exponent);
    } else if (highest != 0) {
      seen_ |= kOtherFinite;
      for (int top = highest; top >= lowest; top -= kWindowFields) {
        const exact::WindowSum sum = exact::sum_window(values, run, top);
        add_scaled(sum.high, top - Format<Float>::kBias);
        add_scaled(sum.low, top - Format<Float>::kBias - exact::kWindowDepth);
      }
    }
    values += run;
    count -= run;
  }
  if ((seen_ & kNan) == kNan) return;
  for (std::size_t i = 0; i < count; ++i) add_one(values[i]);
}

template <class Float>
Float ExactSum::rounded() const {
  using Limits = std::numeric_limits<Float>;
  if ((seen_ & kNan) == kNan) return Limits::quiet_NaN();
  if ((seen_ & kPlusInfinity) != 0) return Limits::infinity();
  if ((seen_ & kMinusInfinity) != 0) return -Limits::infinity();

  ExactSum size = *this;
  auto& digits = size.digits_;
  size.carry();
  const bool negative = static_cast<std::int64_t>(digits.back()) < 0;
  if (negative) {
    for (std::uint64_t& digit : digits) digit = -digit;
    size.carry();
  }
  // Three digits hold more bits than a result does. Those below them can only break a tie.
  std::size_t first = digits.size() - 3;
  while (first > 0 && digits[first + 2] == 0) --first;
  Uint128 leading = 0;
  for (std::size_t i = first + 3; i-- > first;) {
    leading = leading << kDigitBits | (digits[i] & kDigitMask);
  }
  for (std::size_t i = 0; i < first; ++i) leading |= Uint128{digits[i] != 0};
  if (leading == 0) return seen_ == kMinusZero ? -Float{0} : Float{0};
  return exact::nearest<Float>(negative, leading,
                               kLowestExponent + kDigitBits * static_cast<int>(first));
}

void ExactSum::add(double value) { add_one(value); }
void ExactSum::add(const double* values, std::size_t count) { add_run(values, count); }
void ExactSum::add(const float* values, std::size_t count) { add_run(values, count); }

void ExactSum::merge(const ExactSum& other) {
  for (std::size_t i = 0; i < digits_.size(); ++i) digits_[i] += other.digits_[i];
  seen_ |= other.seen_;
  additions_since_carry_ += other.additions_since_carry_ + 1;
  if (additions_since_carry_ >= kMaxAdditionsBetweenCarries) carry();
}

double ExactSum::to_double() const { return rounded<double>(); }
float ExactSum::to_float() const { return rounded<float>(); }

}  // namespace tarn::detail
