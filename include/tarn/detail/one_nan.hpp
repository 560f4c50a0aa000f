// Of two NaNs, arithmetic gives whichever the compiler has put first, and that differs between the
// versions of a body. The compiler's plugin makes every computed NaN the same one, and leaves
// copies alone. These do the same for sums and reductions. See also system/cmath.
#pragma once

#include <limits>
#include <type_traits>

#include "tarn/detail/pack.hpp"
#include "tarn/detail/pointer_members.hpp"

namespace tarn::detail {

template <class T>
[[gnu::always_inline]] inline T one_nan(T value) {
  if constexpr (std::is_floating_point_v<T>) {
    return __builtin_isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value;
  } else {
    return value;
  }
}

// It has no zero byte, so it shows where in a struct of zeros a number of its type lies.
template <class Real>
inline constexpr Real kMarker = static_cast<Real>(0x1.23456789abcdef12p-70L);

template <class T>
T marked();

template <std::size_t kPlace>
struct MarkedMember {
  template <class T>
  operator T() const {  // NOLINT(google-explicit-constructor): it is a member's initialiser.
    return marked<T>();
  }
};

// A T that has a marker in each floating-point member that can be reached, and zeros elsewhere.
template <class T>
T marked() {
  if constexpr (std::is_floating_point_v<T>) {
    return kMarker<T>;
  } else if constexpr (Complex<T>) {
    return {kMarker<typename T::value_type>, kMarker<typename T::value_type>};
  } else if constexpr (kIs<T, std::optional>) {
    return marked<typename T::value_type>();
  } else if constexpr (shows_members<T>()) {
    return []<std::size_t... kPlaces>(std::index_sequence<kPlaces...>) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-braces"
      return T{MarkedMember<0 * kPlaces>{}...};
#pragma GCC diagnostic pop
    }
    (std::make_index_sequence<count_members<T>()>{});
  } else {
    return std::bit_cast<T>(BytesOf<T>{});
  }
}

template <class Real, class T>
void unify_members(T& value, const T& markers) {
  auto* const bytes = reinterpret_cast<unsigned char*>(&value);
  const auto* const marks = reinterpret_cast<const unsigned char*>(&markers);
  constexpr std::size_t kStep = std::min(alignof(Real), alignof(T));
  for (std::size_t at = 0; at + sizeof(Real) <= sizeof(T); at += kStep) {
    // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): it looks for those very bytes.
    if (std::memcmp(marks + at, &kMarker<Real>, std::min(sizeof(Real), sizeof(double))) != 0)
      continue;
    Real number{};
    std::memcpy(&number, bytes + at, sizeof number);
    number = one_nan(number);
    std::memcpy(bytes + at, &number, sizeof number);
  }
}

// Does that throughout a result, except within a union or a class that has constructors.
template <class T>
void unify_nans(T& value) {
  if constexpr (std::is_const_v<T>) {
    return;
  } else if constexpr (std::is_floating_point_v<T>) {
    value = one_nan(value);
  } else if constexpr (Sequence<T> || kIsArray<T>) {
    if constexpr (!std::is_integral_v<typename T::value_type>)
      for (auto& item : value) unify_nans(item);
  } else if constexpr (Product<T>) {
    std::apply([](auto&... parts) { (unify_nans(parts), ...); }, value);
  } else if constexpr (kIs<T, std::optional>) {
    if (value) unify_nans(*value);
  } else if constexpr (kIs<T, std::variant>) {
    std::visit([](auto& held) { unify_nans(held); }, value);
  } else if constexpr (std::is_trivially_copyable_v<T> && (Complex<T> || shows_members<T>())) {
    T markers = marked<T>();
    asm("" : : "r"(&markers) : "memory");  // Its padding is read too.
    unify_members<float>(value, markers);
    unify_members<double>(value, markers);
    unify_members<long double>(value, markers);
  }
}

template <class T>
T with_one_nan(T value) {
  unify_nans(value);
  return value;
}

}  // namespace tarn::detail
