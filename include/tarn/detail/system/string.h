/* Stands before the standard header, and has `memcpy` follow seen_nans.hpp where it copies
   floating-point numbers to another type. */
#pragma once
#pragma GCC system_header

#include_next <string.h>

#if __cplusplus >= 202002L
extern "C++" {
#include "../seen_nans.hpp"

template <class To, tarn::detail::HasNanBits Real>
requires(!__is_same(To, Real))
    [[gnu::always_inline]] inline void* memcpy(To* to, const Real* from, size_t size) noexcept {
  if (size > sizeof(Real) && tarn::detail::seen_nans == tarn::detail::SeenNans::kAsTheyAre)
    return __builtin_memcpy(static_cast<void*>(to), from, size);
  auto* const out = static_cast<char*>(static_cast<void*>(to));
  const auto* const in = reinterpret_cast<const char*>(from);
  const size_t whole = size - size % sizeof(Real);
  for (size_t at = 0; at < whole; at += sizeof(Real)) {
    Real number;
    __builtin_memcpy(&number, in + at, sizeof number);
    const auto bits = tarn::detail::bits_as_seen(number);
    __builtin_memcpy(out + at, &bits, sizeof bits);
  }
  if (whole < size) __builtin_memcpy(out + whole, in + whole, size - whole);
  return to;
}
}
#endif
