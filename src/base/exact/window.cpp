#include "base/exact/window.hpp"

#include <array>
#include <numeric>

#include "base/exact/terms.hpp"
#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/exact/window.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::exact::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<std::uint64_t, kRunStep>;

template <class Float>
HWY_INLINE hn::Vec<Words> load_bits(const Float* values) {
  const hn::Rebind<typename Format<Float>::Bits, Words> bits;
  const auto loaded = hn::BitCast(bits, hn::LoadU(hn::Rebind<Float, Words>(), values));
  if constexpr (sizeof(Float) == 8) {
    return loaded;
  } else {
    return hn::PromoteTo(Words(), loaded);
  }
}

// A field lies in a value's top 32 bits, and processors are quicker at comparing those.
template <class Float>
FieldRange range_of(const Float* values, std::size_t count) {
  using F = Format<Float>;
  const hn::CappedTag<Float, kRunStep> d;
  const hn::RebindToUnsigned<decltype(d)> bits;
#if HWY_TARGET == HWY_SCALAR
  const auto halves = bits;
#else
  const hn::Repartition<std::uint32_t, decltype(d)> halves;
#endif
  const auto size_mask = hn::Set(bits, (typename F::Bits{1} << F::kSignBit) - 1);
  auto largest = hn::Zero(halves);
  auto smallest_less_one = hn::Not(largest);  // Taking one off sends zeros to the far end.
  for (std::size_t i = 0; i < count; i += hn::Lanes(d)) {
    const auto size = hn::And(hn::BitCast(bits, hn::LoadU(d, values + i)), size_mask);
    largest = hn::Max(largest, hn::BitCast(halves, size));
    smallest_less_one =
        hn::Min(smallest_less_one, hn::BitCast(halves, hn::Sub(size, hn::Set(bits, 1))));
  }
  const auto high = hn::GetLane(hn::MaxOfLanes(bits, hn::BitCast(bits, largest)));
  if (high == 0) return {};
  const auto low = hn::GetLane(hn::MinOfLanes(bits, hn::BitCast(bits, smallest_less_one)));
  return {std::max(static_cast<int>(low >> F::kFractionBits), 1),
          std::max(static_cast<int>(high >> F::kFractionBits), 1)};
}

// With AVX-512, SumOfLanes adds them as signed numbers, which must not overflow.
HWY_INLINE std::uint64_t wrapping_sum(hn::Vec<Words> words) {
  std::array<std::uint64_t, kRunStep> lanes{};
  hn::StoreU(words, Words(), lanes.data());
  return std::accumulate(lanes.begin(), lanes.end(), std::uint64_t{0});
}

// Adding 1.5 * 2^e to a small enough value leaves that value, rounded, in the sum's low bits. What
// the rounding dropped is exact, and is taken in the same way.
template <class Float>
SplitSum split_of(const Float* values, std::size_t count, int exponent) {
  constexpr int kBits = Format<double>::kFractionBits;
  const hn::Rebind<double, Words> d;
  const Words words;
  const int high_exponent = exponent + 3;
  const int low_exponent = exponent - kSplitDepth;
  const auto shifter = [](int power) {
    return std::uint64_t(power + Format<double>::kBias - kBits) << kBits | std::uint64_t{1}
                                                                               << (kBits - 1);
  };
  const auto high_shifter = hn::BitCast(d, hn::Set(words, shifter(high_exponent)));
  const auto low_shifter = hn::BitCast(d, hn::Set(words, shifter(low_exponent)));
  auto high = hn::Zero(words);
  auto low = hn::Zero(words);
  for (std::size_t i = 0; i < count; i += hn::Lanes(d)) {
    hn::Vec<decltype(d)> value;
    if constexpr (sizeof(Float) == 8) {
      value = hn::LoadU(d, values + i);
    } else {
      value = hn::PromoteTo(d, hn::LoadU(hn::Rebind<Float, Words>(), values + i));
    }
    const auto shifted = hn::Add(value, high_shifter);
    const auto dropped = hn::Sub(value, hn::Sub(shifted, high_shifter));
    high = hn::Add(high, hn::BitCast(words, shifted));
    low = hn::Add(low, hn::BitCast(words, hn::Add(dropped, low_shifter)));
  }
  return {static_cast<std::int64_t>(wrapping_sum(high) - count * shifter(high_exponent)),
          static_cast<std::int64_t>(wrapping_sum(low) - count * shifter(low_exponent)),
          high_exponent - kBits, low_exponent - kBits};
}

template <class Float>
WindowSum sum_of(const Float* values, std::size_t count, int top) {
  using F = Format<Float>;
  const Words d;
  const auto one = hn::Set(d, 1);
  const auto full_depth = hn::Set(d, kWindowDepth);
  const auto low_mask = hn::Set(d, (std::uint64_t{1} << kWindowDepth) - 1);
  auto high = hn::Zero(d);
  auto low = hn::Zero(d);
  for (std::size_t i = 0; i < count; i += hn::Lanes(d)) {
    const auto bits = load_bits(values + i);
    const auto field =
        hn::And(hn::ShiftRight<F::kFractionBits>(bits), hn::Set(d, F::kSpecialField));
    const auto subnormal = hn::Eq(field, hn::Zero(d));
    const auto fraction = hn::And(bits, hn::Set(d, F::kFractionMask));
    const auto whole =
        hn::IfThenElse(subnormal, fraction, hn::Or(fraction, hn::ShiftLeft<F::kFractionBits>(one)));
    const auto distance = hn::Sub(hn::Set(d, top), hn::IfThenElse(subnormal, one, field));
    const auto outside = hn::Gt(distance, full_depth);
    const auto size = hn::IfThenZeroElse(outside, whole);
    const auto depth = hn::IfThenZeroElse(outside, distance);
    const auto sign = hn::Sub(hn::Zero(d), hn::ShiftRight<F::kSignBit>(bits));
    const auto lost = hn::And(hn::Shl(size, hn::Sub(full_depth, depth)), low_mask);
    high = hn::Add(high, hn::Sub(hn::Xor(hn::Shr(size, depth), sign), sign));
    low = hn::Add(low, hn::Sub(hn::Xor(lost, sign), sign));
  }
  return {static_cast<std::int64_t>(hn::GetLane(hn::SumOfLanes(d, high))),
          static_cast<std::int64_t>(hn::GetLane(hn::SumOfLanes(d, low)))};
}

}  // namespace tarn::exact::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::exact {

SplitSum split_sum(const double* values, std::size_t count, int exponent) {
  return TARN_DISPATCH(split_of<double>)(values, count, exponent);
}
SplitSum split_sum(const float* values, std::size_t count, int exponent) {
  return TARN_DISPATCH(split_of<float>)(values, count, exponent);
}
FieldRange field_range(const double* values, std::size_t count) {
  return TARN_DISPATCH(range_of<double>)(values, count);
}
FieldRange field_range(const float* values, std::size_t count) {
  return TARN_DISPATCH(range_of<float>)(values, count);
}
WindowSum sum_window(const double* values, std::size_t count, int top) {
  return TARN_DISPATCH(sum_of<double>)(values, count, top);
}
WindowSum sum_window(const float* values, std::size_t count, int top) {
  return TARN_DISPATCH(sum_of<float>)(values, count, top);
}

}  // namespace tarn::exact
#endif
