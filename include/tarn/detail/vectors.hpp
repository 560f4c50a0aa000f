// Compiles a function for each width of vector, so that every machine runs the widest that it has.
#pragma once

#include <array>
#include <cstddef>

#include "tarn/detail/compiler.hpp"

namespace tarn::detail {

inline constexpr std::size_t kVectorLevels = 3;  // Of 16, 32 and 64 bytes.

// The highest that this processor has.
std::size_t vector_level();

template <class T, int Bytes>
struct VectorOf {
  // NOLINTNEXTLINE(modernize-use-using): an alias would drop the size.
  typedef T Type __attribute__((vector_size(Bytes)));
};

#if defined(__x86_64__) && !defined(__clang__)
#define TARN_WIDE_TARGET gnu::target("avx512f,avx512vl,avx512bw,avx512dq,prefer-vector-width=512")
#else
#define TARN_WIDE_TARGET
#endif

// `Function::run<Bytes>(argument)` is inlined whole into each version.
//
// The widest target has fused multiply-adds, which some compilers' vectorisers use unasked. So a
// function that holds a user's arithmetic takes one of the last two lists, and never kAll.
template <class Function, class Argument>
struct Versions {
  using List = std::array<void (*)(Argument), kVectorLevels>;

  [[gnu::flatten]] static void narrow(Argument argument) { Function::template run<16>(argument); }
#ifdef __x86_64__
  [[gnu::flatten, gnu::target("avx2")]] static void middle(Argument argument) {
    Function::template run<32>(argument);
  }
  [[gnu::flatten, TARN_WIDE_TARGET]] static void wide(Argument argument) {
    Function::template run<64>(argument);
  }
  static constexpr List kAll{narrow, middle, wide};
#else
  static constexpr List kAll{narrow, narrow, narrow};
#endif

#if defined(__x86_64__) && TARN_VECTORISER_FUSES
  [[gnu::flatten, TARN_WIDE_TARGET,
    gnu::optimize("no-tree-vectorize", "fp-contract=off")]] static void
  wide_as_written(Argument argument) {
    Function::template run<64>(argument);
  }
  static constexpr List kForPlainLoops{narrow, middle, middle};
  static constexpr List kForVectorTypes{narrow, middle, wide_as_written};
#else
  static constexpr List kForPlainLoops = kAll;
  static constexpr List kForVectorTypes = kAll;
#endif
};

#undef TARN_WIDE_TARGET

}  // namespace tarn::detail
