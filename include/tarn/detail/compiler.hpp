// Refuses the compilers and options that are known to change a program's numbers.
#pragma once

#if defined(__ASSOCIATIVE_MATH__) || defined(__RECIPROCAL_MATH__) || \
    defined(__NO_SIGNED_ZEROS__) || __FINITE_MATH_ONLY__
#error "With -ffast-math or its like, a loop could give other bits on another machine. Leave it out"
#endif

#if __FLT_EVAL_METHOD__ > 0 || (defined(__x86_64__) && __FLT_EVAL_METHOD__ < 0)
#error "With -mfpmath=387, a loop's bits depend on what stays in registers. Leave it out"
#endif

#if defined(__INTEL_COMPILER) || defined(__INTEL_LLVM_COMPILER) || defined(__NVCOMPILER)
#error "This compiler's vector mathematics rounds by vector width. Use g++ 12 or later, or clang"
#elif !defined(__clang__) && __GNUC__ < 12
#error "Tarn's loops are not known to be compiled correctly by this g++. Use version 12 or later"
#endif

// The assembler refuses this, so tools that only parse, such as an editor's, need no plugin.
#if !defined(TARN_HAS_PLUGIN) && !defined(TARN_OWN_BUILD)
asm(".error \"This compiler has not loaded Tarn's plugin, so a NaN's sign could differ between "
    "layouts. Compile with `tarn c++` or CMake's tarn::tarn, and with clang 14 or the g++ that "
    "built Tarn. To use another g++, build Tarn with it\"");
#endif

// `#pragma omp simd reduction` lets the compiler sum in as many lanes as a version of a body has,
// or in one if it can't vectorise that version. So with OpenMP a body has just one.
#if defined(_OPENMP) || __has_cpp_attribute(omp::directive)
#define TARN_ONE_VERSION 1
#else
#define TARN_ONE_VERSION 0
#endif

// A sanitizer's checks rule out a body's dense and staged versions, so those are not compiled.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define TARN_SANITIZED 1
#else
#define TARN_SANITIZED 0
#endif

// For each version of a body. Where that would be too much, `tarn c++` compiles the file again with
// options that inline up to a size.
#ifdef TARN_BOUNDED_INLINING
#define TARN_INLINES_ALL
#else
#define TARN_INLINES_ALL gnu::flatten
#endif

#ifndef __clang__
namespace tarn::detail {

[[noreturn,
  gnu::error(
      "with a pragma or attribute for fast mathematics, a loop could give other bits on another "
      "machine or layout. Leave it out")]] void
has_fast_mathematics();

// Each version of a body begins with this. A function without arithmetic of its own would take the
// options of a body that is inlined into it. If it has such a pragma itself, which no macro shows,
// the optimiser knows too much here.
[[gnu::always_inline]] inline void keep_mathematics_strict() {
  double any = 0;
  asm("" : "+r"(any));
  if (__builtin_constant_p((any + 1) - any) || __builtin_constant_p(__builtin_isnan(any)))
    has_fast_mathematics();
}

}  // namespace tarn::detail
#else
namespace tarn::detail {
inline void keep_mathematics_strict() {}
}  // namespace tarn::detail
#endif

// Before 12.3, g++'s vectoriser fuses a pair such as a * b - c and a * b + c wherever the target
// can, despite -ffp-contract=off (GCC bug 107647).
#if !defined(__clang__) && __GNUC__ == 12 && __GNUC_MINOR__ < 3
#define TARN_VECTORISER_FUSES 1
#if defined(__FMA__) || defined(__FMA4__) || defined(__AVX512F__) || defined(__ARM_FEATURE_COMPLEX)
#error "This g++ fuses multiplies and adds unasked. Leave out -mfma and -mavx512, or use g++ 12.3"
#endif
#else
#define TARN_VECTORISER_FUSES 0
#endif
