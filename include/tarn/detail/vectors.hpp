// Compiles a function for each width of vector, so that every machine runs the widest that it has.
#pragma once

#include <array>
#include <cstddef>

namespace tarn::detail {

inline constexpr std::size_t kVectorLevels = 3;  // Of 16, 32 and 64 bytes.

// The highest that this processor has.
std::size_t vector_level();

template <class T, int Bytes>
struct VectorOf {
  // NOLINTNEXTLINE(modernize-use-using): an alias would drop the size.
  typedef T Type __attribute__((vector_size(Bytes)));
};

// `Function::run<Bytes>(argument)` is inlined whole into each version.
template <class Function, class Argument>
struct Versions {
  [[gnu::flatten]] static void narrow(Argument argument) { Function::template run<16>(argument); }
#ifdef __x86_64__
  [[gnu::flatten, gnu::target("avx2")]] static void middle(Argument argument) {
    Function::template run<32>(argument);
  }
#ifndef __clang__
  [[gnu::target("avx512f,avx512vl,avx512bw,avx512dq,prefer-vector-width=512")]]
#endif
  [[gnu::flatten]] static void
  wide(Argument argument) {
    Function::template run<64>(argument);
  }
  static constexpr std::array<void (*)(Argument), kVectorLevels> kAll{narrow, middle, wide};
#else
  static constexpr std::array<void (*)(Argument), kVectorLevels> kAll{narrow, narrow, narrow};
#endif
};

}  // namespace tarn::detail
