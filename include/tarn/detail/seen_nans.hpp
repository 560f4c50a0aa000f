// Whether arithmetic gives NAN or -NAN differs between the versions of a body. So one that reads a
// number's bits sees both as NAN. Other NaNs keep their bits, as those may be a program's own data.
//
// The headers in system/ include this, so it includes nothing.
#pragma once

namespace tarn::detail {

// Of its own type, so that no store in a loop can change it.
enum class SeenNans : unsigned char { kAsTheyAre, kAsOne };
[[gnu::tls_model("initial-exec")]] extern __thread SeenNans seen_nans;

template <class Real>
struct NanBits;
template <>
struct NanBits<float> {
  static constexpr unsigned kNegative = 0xffc0'0000;
};
template <>
struct NanBits<double> {
  static constexpr unsigned long kNegative = 0xfff8'0000'0000'0000;
};

template <class T>
concept HasNanBits = __is_same(T, float) || __is_same(T, double);

template <class T>
[[gnu::always_inline]] constexpr const T& bits_as_seen(const T& value) {
  return value;
}

template <HasNanBits Real>
[[gnu::always_inline]] constexpr auto bits_as_seen(const Real& value) {
  using Word = decltype(+NanBits<Real>::kNegative);
  const auto bits = __builtin_bit_cast(Word, value);
  if (__builtin_is_constant_evaluated()) return bits;
  const Word seen = NanBits<Real>::kNegative ^ static_cast<Word>(seen_nans)
                                                   << (8 * sizeof bits - 1);
  return bits == NanBits<Real>::kNegative ? seen : bits;
}

}  // namespace tarn::detail
