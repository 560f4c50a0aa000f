#include "exact/window.hpp"

#include "exact/terms.hpp"
#include "simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exact/window.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::exact::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Words = hn::CappedTag<std::uint64_t, kRunStep>;
using Integers = hn::RebindToSigned<Words>;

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

template <class Float>
FieldRange range_of(const Float* values, std::size_t count) {
  using F = Format<Float>;
  const Integers d;
  const auto size_mask = hn::Set(d, (std::uint64_t{1} << F::kSignBit) - 1);
  auto largest = hn::Zero(d);
  auto smallest_less_one = size_mask;  // Taking one off sends zeros to the far end.
  for (std::size_t i = 0; i < count; i += hn::Lanes(d)) {
    const auto size = hn::And(hn::BitCast(d, load_bits(values + i)), size_mask);
    largest = hn::Max(largest, size);
    smallest_less_one =
        hn::Min(smallest_less_one, hn::And(hn::Sub(size, hn::Set(d, 1)), size_mask));
  }
  const std::int64_t high = hn::GetLane(hn::MaxOfLanes(d, largest));
  if (high == 0) return {};
  const auto low =
      static_cast<std::uint64_t>(hn::GetLane(hn::MinOfLanes(d, smallest_less_one))) + 1;
  return {std::max(static_cast<int>(low >> F::kFractionBits), 1),
          std::max(static_cast<int>(high >> F::kFractionBits), 1)};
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
