// The loops of scale.hpp that the compiler vectorises.
#include <algorithm>

#include "base/codec/scale.hpp"
#include "base/exact/terms.hpp"
#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/codec/scale_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {

using exact::Format;

template <class Float>
struct Parts {
  using F = Format<Float>;
  using Bits = typename F::Bits;
  using Signed = std::make_signed_t<Bits>;
  static constexpr Bits kSign = Bits{1} << F::kSignBit;
};

// AVX2 can't convert between doubles and 64-bit integers, so these do it by other means.

// `number` is from 0 to 2^52.
template <class Float, class Signed>
HWY_INLINE Float small_to_float(Signed number) {
  if constexpr (sizeof(Float) == 4) {
    return static_cast<Float>(number);
  } else {
    return std::bit_cast<double>(std::bit_cast<Word>(0x1p52) + number) - 0x1p52;
  }
}

template <class Float>
HWY_INLINE Float to_float(Word integer) {
  if constexpr (sizeof(Float) == 4) {
    return static_cast<Float>(static_cast<std::int32_t>(integer));
  } else {
    const auto high = std::bit_cast<double>(integer >> 32 ^ std::bit_cast<Word>(0x1p84 + 0x1p63));
    const auto low = std::bit_cast<double>((integer & 0xffffffff) | std::bit_cast<Word>(0x1p52));
    return high - (0x1p84 + 0x1p63 + 0x1p52) + low;
  }
}

// A float as a count of units of 2^`unit`, rounded towards zero. The unit is a normal number, so
// zero and the subnormals have none.
template <class Float>
class Units {
 public:
  using P = Parts<Float>;
  using Bits = typename P::Bits;
  using Signed = typename P::Signed;

  HWY_INLINE Units(Bits bits, int unit)
      : bits_(bits),
        significand_((bits << (kTop - P::F::kFractionBits) | P::kSign) >> 1),
        distance_(static_cast<Signed>(kTop - 1 + P::F::kSpecialField / 2 + unit -
                                      (bits << 1 >> (P::F::kFractionBits + 1)))),
        shift_(std::min<Bits>(distance_, kTop)) {}

  HWY_INLINE Word count() const {
    const Bits sign = -(bits_ >> kTop);
    return std::int64_t{static_cast<Signed>(((significand_ >> shift_) ^ sign) - sign)};
  }

  // Zero if count() loses nothing, and is below four times the largest significand.
  HWY_INLINE Bits flaws() const {
    const Bits lost = significand_ ^ (significand_ >> shift_ << shift_);
    const Bits too_large = static_cast<Bits>(distance_ - (kTop - 3 - P::F::kFractionBits)) >> kTop;
    return (lost & -Bits{bits_ != 0}) | too_large;
  }

 private:
  static constexpr int kTop = P::F::kSignBit;

  Bits bits_;
  Bits significand_;
  Signed distance_;
  Bits shift_;
};

template <class Float>
bool widen_if_exact(int unit, Bytes values, Word* __restrict integers) {
  typename Parts<Float>::Bits flaws = 0;
  Word any_bits = 0;
  for (std::size_t i = 0; i < values.size() / sizeof(Float); ++i) {
    const Units<Float> units(load<typename Parts<Float>::Bits>(values.data(), i), unit);
    any_bits |= integers[i] = units.count();
    flaws |= units.flaws();
  }
  return flaws == 0 && (any_bits & 1) != 0;
}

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
    const auto field = static_cast<Signed>((bits & ~P::kSign) >> kFractionBits);
    const Signed place =
        field + (static_cast<Signed>(std::bit_cast<typename P::Bits>(small_to_float<Float>(last)) >>
                                     kFractionBits));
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
    for (std::size_t i = 0; i < count; ++i)
      integers[i] = Units<T>(load<typename P::Bits>(values.data(), i), scale.unit).count();
  }
}

template <class T>
void narrow(Scale scale, const Word* integers, std::span<std::byte> values) {
  using P = Parts<T>;
  const std::size_t count = values.size() / sizeof(T);
  if constexpr (std::is_integral_v<T>) {
#pragma GCC ivdep
    for (std::size_t i = 0; i < count; ++i) store(values.data(), i, static_cast<T>(integers[i]));
  } else if (scale.kind == Scale::Kind::kOrdered) {
#pragma GCC ivdep
    for (std::size_t i = 0; i < count; ++i) {
      const auto sign = static_cast<typename P::Bits>(as_signed(integers[i]) >> 63);
      const auto size = static_cast<typename P::Bits>(integers[i]) ^ sign;
      store<typename P::Bits>(values.data(), i, size << scale.zero_bits | (sign & P::kSign));
    }
  } else {
    const auto step = static_cast<typename P::Bits>(scale.unit) << P::F::kFractionBits;
#pragma GCC ivdep
    for (std::size_t i = 0; i < count; ++i) {
      const auto units = static_cast<typename P::Signed>(integers[i]);
      const auto bits = std::bit_cast<typename P::Bits>(to_float<T>(integers[i]));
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

bool to_integers_if_exact(ElementType type, const Scale& scale, Bytes values, Word* integers) {
  if (scale.kind != Scale::Kind::kFixedPoint || scale.tail_bits != 0) return false;
  return type == ElementType::float32
             ? TARN_DISPATCH(widen_if_exact<float>)(scale.unit, values, integers)
             : TARN_DISPATCH(widen_if_exact<double>)(scale.unit, values, integers);
}

void from_integers(ElementType type, const Scale& scale, const Word* integers,
                   std::span<std::byte> values) {
  with_element_type(type, [&]<class T>(T) { TARN_DISPATCH(narrow<T>)(scale, integers, values); });
}

}  // namespace tarn::codec
#endif
