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

// Nothing shows those pragmas of clang's that let it sum in lanes, so there too all versions of the
// user's code have vectors of one width.
#if defined(__x86_64__) && !defined(__clang__) && !TARN_ONE_VERSION
#define TARN_WIDER_TARGETS 1
#define TARN_MIDDLE_TARGET gnu::target("avx2")
#define TARN_WIDE_TARGET gnu::target("avx512f,avx512vl,avx512bw,avx512dq,prefer-vector-width=512")
#else
#define TARN_WIDER_TARGETS 0
#define TARN_MIDDLE_TARGET
#define TARN_WIDE_TARGET
#endif

// Whether the rest of the calling function has an instruction with which it could differ from other
// versions: one that a vectoriser fused unasked, or a conversion to an unsigned integer, which
// wraps a negative number only without AVX-512. The assembler finds out: a macro for each such
// instruction puts a 1 after this function's label, where there is otherwise the 0 that comes
// before the next label, or the one that ends the section.
[[gnu::always_inline]] inline bool rest_may_differ() {
  bool found = false;
#if TARN_WIDER_TARGETS
  asm volatile(R"(
    .ifndef .Ltarn_watching
      .set .Ltarn_watching, 1
      .pushsection .rodata.tarn_watched, 1, "a"; .byte 0; .popsection
      .macro tarn_watch instruction
        .macro \instruction operands:vararg
          .pushsection .rodata.tarn_watched; .byte 1; .popsection
          %{load%} \instruction \operands
        .endm
      .endm
      .irp form, 132ps, 213ps, 231ps, 132pd, 213pd, 231pd
        tarn_watch vfmaddsub\form; tarn_watch vfmsubadd\form
      .endr
      .irp form, ss2usi, sd2usi, ps2uqq, pd2uqq, ps2udq, pd2udq, pd2udqx, pd2udqy
        tarn_watch vcvtt\form
      .endr
    .endif
    .pushsection .rodata.tarn_watched; .byte 0; .Ltarn_watched%=: .popsection
    {cmpb $0, .Ltarn_watched%=(%%rip)|cmp BYTE PTR .Ltarn_watched%=[rip], 0})"
               : "=@ccne"(found)
               :
               : "memory");
#endif
  return found;
}

// `Function::run<Bytes>(argument)` is inlined whole into each version.
template <class Function, class Argument>
struct Versions {
  using List = std::array<void (*)(Argument), kVectorLevels>;

  [[TARN_INLINES_ALL]] static void narrow(Argument argument) {
    keep_mathematics_strict();
    Function::template run<16>(argument);
  }
#if TARN_WIDER_TARGETS
  [[TARN_INLINES_ALL, gnu::noinline, TARN_MIDDLE_TARGET]] static void middle(Argument argument) {
    keep_mathematics_strict();
    Function::template run<32>(argument);
  }
  // Only this target has fused multiply-adds.
  [[TARN_INLINES_ALL, gnu::noinline, TARN_WIDE_TARGET]] static void wide(Argument argument) {
    keep_mathematics_strict();
    if (rest_may_differ()) return middle(argument);
    Function::template run<64>(argument);
  }
  static constexpr List kAll{narrow, middle, wide};
#else
  static constexpr List kAll{narrow, narrow, narrow};
#endif
};

}  // namespace tarn::detail
