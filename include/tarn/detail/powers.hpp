// Makes pow(x, 2) a product and pow(x, -1) a quotient where the exponent is a constant as written.
// Everywhere else pow is the C library's. The two can differ in the last bit.
//
// g++ does likewise wherever it has come to know the exponent, but that depends on what was inlined
// and unrolled. So the choice is settled before it has propagated any value. It knows one thing
// then that it has forgotten afterwards: which member of a union a pointer was taken from.
#pragma once

#include <cmath>
#include <type_traits>

#ifndef __clang__

// For every function between the user's call and the choice, which must reach that call unsettled.
#define TARN_AS_WRITTEN \
  gnu::always_inline,   \
      gnu::optimize(    \
          "no-tree-ccp,no-tree-fre,no-tree-forwprop,no-tree-vrp,no-ssa-phiopt,no-tree-sra")

namespace tarn::detail {

namespace libm {
[[gnu::copy(__builtin_powf)]] float pow(float x, float y) noexcept asm("powf");
[[gnu::copy(__builtin_pow)]] double pow(double x, double y) noexcept asm("pow");
[[gnu::copy(__builtin_powl)]] long double pow(long double x, long double y) noexcept asm("powl");
}  // namespace libm

union TwoSizes {
  struct {
    char first[1];
    char second;
  } parts;
  char whole[2];
};
inline constexpr TwoSizes kTwoSizes{};

// The exponent keeps its type, as a conversion would hide that it is a constant.
template <class T, class Exponent>
[[TARN_AS_WRITTEN]] inline T power(T x, Exponent y) noexcept {
  const TwoSizes* sizes = &kTwoSizes;
  const char* member = &sizes->whole[0];
  if constexpr (!std::is_same_v<Exponent, bool>) {
    if (y == 2) member = &sizes->parts.first[0];
  }
  if constexpr (std::is_signed_v<Exponent>) {
    if (y == -1) member = &sizes->parts.first[0];
  }
  if (__builtin_object_size(member, 1) != 1) return libm::pow(x, static_cast<T>(y));
  return y > 0 ? x * x : 1 / x;
}

}  // namespace tarn::detail

// As in unfolded_math.hpp. The standard library's overloads use the second spelling.
#define TARN_POWER(T, spelling)                                                          \
  extern "C" [[gnu::gnu_inline, TARN_AS_WRITTEN]] inline T spelling(T x, T y) noexcept { \
    return tarn::detail::power(x, y);                                                    \
  }
// clang-format off
TARN_POWER(float, powf)       TARN_POWER(float, __builtin_powf)
TARN_POWER(double, pow)       TARN_POWER(double, __builtin_pow)
TARN_POWER(long double, powl) TARN_POWER(long double, __builtin_powl)
// clang-format on
#undef TARN_POWER

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wattributes"  // They follow the definitions.
        namespace std {
  [[TARN_AS_WRITTEN]] constexpr float pow(float, float);
  [[TARN_AS_WRITTEN]] constexpr long double pow(long double, long double);
}  // namespace std
#pragma GCC diagnostic pop

#endif
