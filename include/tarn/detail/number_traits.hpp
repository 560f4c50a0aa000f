// Gives generic code the answers for a number, where it asks about a type that stands in for one.
#pragma once

#include <limits>
#include <type_traits>

// `Proxy` is in parentheses, and is made of the template parameters that follow. One of those is T.
// NOLINTBEGIN(cert-dcl58-cpp,bugprone-macro-parentheses)
#define TARN_BARE(...) __VA_ARGS__
#define TARN_HAS_TRAITS_OF_NUMBER(Proxy, ...)                                    \
  template <__VA_ARGS__>                                                         \
  struct std::numeric_limits<TARN_BARE Proxy> : std::numeric_limits<T> {};       \
  template <__VA_ARGS__>                                                         \
  struct std::is_floating_point<TARN_BARE Proxy> : std::is_floating_point<T> {}; \
  template <__VA_ARGS__>                                                         \
  struct std::is_integral<TARN_BARE Proxy> : std::is_integral<T> {};             \
  template <__VA_ARGS__>                                                         \
  struct std::is_signed<TARN_BARE Proxy> : std::is_signed<T> {};                 \
  template <__VA_ARGS__>                                                         \
  struct std::is_unsigned<TARN_BARE Proxy> : std::is_unsigned<T> {};             \
  template <__VA_ARGS__>                                                         \
  struct std::is_scalar<TARN_BARE Proxy> : std::false_type {};
// NOLINTEND(cert-dcl58-cpp,bugprone-macro-parentheses)
