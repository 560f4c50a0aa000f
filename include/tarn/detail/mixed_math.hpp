// The functions of <cmath> with several arguments, for elements of mixed types.
//
// For numbers, std::pow(1.1F, 3) is worked out in double, by a template that takes no class. An
// element would fall to pow(float, float) instead, so these overloads stand in for that template.
#pragma once

#include <cmath>
#include <concepts>
#include <type_traits>
#include <utility>

#include "tarn/detail/number_traits.hpp"
#include "tarn/detail/unfolded_math.hpp"
#include "tarn/types.hpp"

namespace tarn {
template <ElementValue T, int Rank>
class Element;
}  // namespace tarn
TARN_HAS_TRAITS_OF_NUMBER((tarn::Element<T, Rank>), tarn::ElementValue T, int Rank)

namespace tarn::detail::mixed_math {

// An element's base, which leads unqualified calls here.
struct Operand {};

template <class T>
concept IsElement = std::is_base_of_v<Operand, std::remove_cvref_t<T>>;

// Whether a T converts to an Other, though the two would meet in another type.
template <class Other, class T>
concept Narrows = !std::is_class_v<Other> && std::is_convertible_v<T, Other> &&
                  !std::same_as<std::common_type_t<T, Other>, Other>;

// The type of the number that an operand stands for.
template <class T>
struct NumberOf : std::remove_cvref<T> {};
template <IsElement T>
struct NumberOf<T> : std::type_identity<typename std::remove_cvref_t<T>::Value> {};
template <class T>
using Number = typename NumberOf<T>::type;

template <class T>
concept FitsDouble = std::is_arithmetic_v<Number<T>> && !std::same_as<Number<T>, long double>;

template <class... T>
concept InDouble = sizeof...(T) > 1 && (IsElement<T> || ...) && (FitsDouble<T> && ...) &&
                   !(std::same_as<Number<T>, float> && ...);

// Otherwise a complex number's exponent would be cut to an int.
template <template <class> class Complex, std::floating_point Real, IsElement Exponent>
auto pow(const Complex<Real>& base, Exponent&& exponent) {
  return pow(base, static_cast<Number<Exponent>>(std::forward<Exponent>(exponent)));
}

// The compiler's plugin sets `is_constant` if the exponent is 2 or -1 as the call is written.
template <IsElement Base, class Exponent>
requires std::is_arithmetic_v<Exponent> && InDouble<Base, Exponent>
[[gnu::always_inline]] inline double pow(Base&& base, Exponent exponent, bool is_constant = false) {
  const auto x = static_cast<double>(std::forward<Base>(base));
  if (is_constant) return exponent > Exponent{} ? x * x : 1 / x;
  return std::pow(x, static_cast<double>(exponent));
}

}  // namespace tarn::detail::mixed_math

// A qualified call looks only in the namespace that it names, so each is declared there too.
// NOLINTBEGIN(cert-dcl58-cpp,misc-unused-using-decls,bugprone-macro-parentheses)
#define TARN_MIXED_MATH(name)                                     \
  namespace tarn::detail::mixed_math {                            \
  template <class... T>                                           \
  requires InDouble<T...>                                         \
  [[gnu::always_inline]] inline auto name(T&&... x) {             \
    return std::name(static_cast<double>(std::forward<T>(x))...); \
  }                                                               \
  }                                                               \
  namespace std {                                                 \
  using tarn::detail::mixed_math::name;                           \
  }                                                               \
  using tarn::detail::mixed_math::name;
TARN_MIXED_MATH(atan2)
TARN_MIXED_MATH(copysign)
TARN_MIXED_MATH(fdim)
TARN_MIXED_MATH(fma)
TARN_MIXED_MATH(fmax)
TARN_MIXED_MATH(fmin)
TARN_MIXED_MATH(fmod)
TARN_MIXED_MATH(hypot)
TARN_MIXED_MATH(isgreater)
TARN_MIXED_MATH(isgreaterequal)
TARN_MIXED_MATH(isless)
TARN_MIXED_MATH(islessequal)
TARN_MIXED_MATH(islessgreater)
TARN_MIXED_MATH(nextafter)
TARN_MIXED_MATH(pow)
TARN_MIXED_MATH(remainder)
#undef TARN_MIXED_MATH

namespace tarn::detail::mixed_math {
template <class X, class Y>
requires InDouble<X, Y>
double remquo(X&& x, Y&& y, int* quotient) {
  return std::remquo(static_cast<double>(std::forward<X>(x)),
                     static_cast<double>(std::forward<Y>(y)), quotient);
}

// C has no lerp, and a program may have its own, which unqualified calls must go on finding.
namespace qualified {
template <class... T>
requires InDouble<T...>
double lerp(T&&... x) { return std::lerp(static_cast<double>(std::forward<T>(x))...); }
}  // namespace qualified
}  // namespace tarn::detail::mixed_math

namespace std {
using tarn::detail::mixed_math::remquo;
using tarn::detail::mixed_math::qualified::lerp;
}  // namespace std
using tarn::detail::mixed_math::remquo;
// NOLINTEND(cert-dcl58-cpp,misc-unused-using-decls,bugprone-macro-parentheses)
