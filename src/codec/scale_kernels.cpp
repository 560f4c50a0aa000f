// The loops of scale.hpp that the compiler vectorises.
#include <algorithm>

#include "codec/scale.hpp"
#include "exact/terms.hpp"
#include "simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/scale_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {

using exact::Format;

// Every conversion between integers and floats here is exact and meets no subnormal, so the
// processor's modes have no effect.
template <class Float>
struct Parts {
  using F = Format<Float>;
  using Bits = typename F::Bits;
  using Signed = std::make_signed_t<Bits>;
  static constexpr Bits kSign = Bits{1} << F::kSignBit;
  static constexpr Bits kOne = Bits{F::kSpecialField / 2} << F::kFractionBits;
};

template <class Float>
Survey survey_floats(Bytes values) {
  using P = Parts<Float>;
  using Signed = typename P::Signed;
  constexpr int kFractionBits = P::F::kFractionBits;
  Signed largest = 0;
  typename P::Bits any_bits = 0;
  constexpr Signed kNoBit = 2 * P::F::kSpecialField;
  Signed lowest = kNoBit;
  for (std::size_t i = 0; i < values.size() / sizeof(Float); ++i) {
    const auto bits = load<typename P::Bits>(values.data(), i);
    const auto size = static_cast<Signed>(bits & ~P::kSign);
    const Signed significand = size | Signed{1} << kFractionBits;
    const Signed last = significand & -significand;
    const Signed field = size >> kFractionBits;
    const Signed place = field + (std::bit_cast<Signed>(static_cast<Float>(last)) >> kFractionBits);
    // Masks, because conditions here stop the vectoriser.
    const Signed if_normal = -Signed{field != 0};
    const Signed if_zero = -Signed{bits == 0};
    lowest = std::min<Signed>(lowest, (place & if_normal) | (kNoBit & if_zero));
    largest = std::max(largest, size);
    any_bits |= bits;
  }
  return {static_cast<Word>(largest), any_bits, lowest - P::F::kSpecialField / 2 - P::F::kBias};
}

template <class T>
void widen(Scale scale, Bytes values, Word* __restrict integers) {
  using P = Parts<T>;
  const std::size_t count = values.size() / sizeof(T);
  if constexpr (std::is_integral_v<T>) {
    for (std::size_t i = 0; i < count; ++i) integers[i] = std::int64_t(load<T>(values.data(), i));
  } else if (scale.kind == Scale::Kind::kOrdered) {
    for (std::size_t i = 0; i < count; ++i) {
      const auto bits = load<typename P::Signed>(values.data(), i);
      const auto size = static_cast<typename P::Signed>(bits & ~P::kSign) >> scale.zero_bits;
      integers[i] = std::int64_t{size ^ (bits >> P::F::kSignBit)};
    }
  } else {
    const auto step = static_cast<typename P::Bits>(scale.unit) << P::F::kFractionBits;
    for (std::size_t i = 0; i < count; ++i) {
      const auto bits = load<typename P::Bits>(values.data(), i);
      const typename P::Bits units = (bits & ~P::kSign) >= P::kOne + step ? bits - step : 0;
      integers[i] = static_cast<typename P::Signed>(std::bit_cast<T>(units));
    }
  }
}

template <class T>
void narrow(Scale scale, const Word* __restrict integers, std::span<std::byte> values) {
  using P = Parts<T>;
  const std::size_t count = values.size() / sizeof(T);
  if constexpr (std::is_integral_v<T>) {
    for (std::size_t i = 0; i < count; ++i) store(values.data(), i, static_cast<T>(integers[i]));
  } else if (scale.kind == Scale::Kind::kOrdered) {
    for (std::size_t i = 0; i < count; ++i) {
      const auto sign = static_cast<typename P::Bits>(as_signed(integers[i]) >> 63);
      const auto size = static_cast<typename P::Bits>(integers[i]) ^ sign;
      store<typename P::Bits>(values.data(), i, size << scale.zero_bits | (sign & P::kSign));
    }
  } else {
    const auto step = static_cast<typename P::Bits>(scale.unit) << P::F::kFractionBits;
    for (std::size_t i = 0; i < count; ++i) {
      const auto units = static_cast<typename P::Signed>(integers[i]);
      const auto bits = std::bit_cast<typename P::Bits>(static_cast<T>(units));
      store<typename P::Bits>(values.data(), i, bits + (units != 0 ? step : 0));
    }
  }
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

Survey survey(ElementType type, Bytes values) {
  if (type == ElementType::float32) return TARN_DISPATCH(survey_floats<float>)(values);
  if (type == ElementType::float64) return TARN_DISPATCH(survey_floats<double>)(values);
  return {};
}

void to_integers(ElementType type, const Scale& scale, Bytes values, Word* integers) {
  with_element_type(type, [&]<class T>(T) { TARN_DISPATCH(widen<T>)(scale, values, integers); });
}

void from_integers(ElementType type, const Scale& scale, const Word* integers,
                   std::span<std::byte> values) {
  with_element_type(type, [&]<class T>(T) { TARN_DISPATCH(narrow<T>)(scale, integers, values); });
}

}  // namespace tarn::codec
#endif
