// Makes the mathematical functions give the same bits in every compiled version of a body.
//
// g++ works out a function of constants with correct rounding, which the C library may miss by a
// bit, and whether an argument is a constant depends on what was inlined and unrolled. So each
// function gets an inline definition, as the C library's own headers give to some, which calls the
// library under a name that the compiler does not know. What is constant as written, such as
// std::log(2.0), is worked out before anything is inlined, and so alike in all versions.
#pragma once

#include <cmath>

#ifndef __clang__

// `result` may use `call`, the library's own function.
#define TARN_UNFOLDED(Type, spelling, name, parameters, result)             \
  extern "C" [[gnu::gnu_inline]] inline Type spelling parameters noexcept { \
    constexpr auto& call = tarn::detail::libm::name;                        \
    return result;                                                          \
  }
// The standard library's overloads call a function by its second spelling.
#define TARN_UNFOLDED_BUILTIN(Type, name, parameters, result)               \
  namespace tarn::detail::libm {                                            \
  [[gnu::copy(__builtin_##name)]] Type name parameters noexcept asm(#name); \
  }                                                                         \
  TARN_UNFOLDED(Type, __builtin_##name, name, parameters, result)
#define TARN_UNFOLDED_REAL(Type, name, parameters, result) \
  TARN_UNFOLDED_BUILTIN(Type, name, parameters, result)    \
  TARN_UNFOLDED(Type, name, name, parameters, result)

#define TARN_OF_ONE(T, name) TARN_UNFOLDED_REAL(T, name, (T x), call(x))
#define TARN_OF_TWO(T, name) TARN_UNFOLDED_REAL(T, name, (T x, T y), call(x, y))
#define TARN_OF_ORDER(T, name) TARN_UNFOLDED_REAL(T, name, (int n, T x), call(n, x))
#define TARN_OF_COMPLEX(T, name) \
  TARN_UNFOLDED_BUILTIN(__complex__ T, name, (__complex__ T z), call(z))
#define TARN_REAL_OF_COMPLEX(T, name) TARN_UNFOLDED_BUILTIN(T, name, (__complex__ T z), call(z))
#define TARN_COMPLEX_POWER(T, name) \
  TARN_UNFOLDED_BUILTIN(__complex__ T, name, (__complex__ T z, __complex__ T w), call(z, w))

#define TARN_EACH_TYPE(FORM, name) \
  FORM(float, name##f) FORM(double, name) FORM(long double, name##l)
#define TARN_REAL_AND_COMPLEX(name) \
  TARN_EACH_TYPE(TARN_OF_ONE, name) TARN_EACH_TYPE(TARN_OF_COMPLEX, c##name)

// clang-format off
TARN_REAL_AND_COMPLEX(sin)  TARN_REAL_AND_COMPLEX(asin)
TARN_REAL_AND_COMPLEX(cos)  TARN_REAL_AND_COMPLEX(acos)
TARN_REAL_AND_COMPLEX(tan)  TARN_REAL_AND_COMPLEX(atan)
TARN_REAL_AND_COMPLEX(sinh) TARN_REAL_AND_COMPLEX(asinh)
TARN_REAL_AND_COMPLEX(cosh) TARN_REAL_AND_COMPLEX(acosh)
TARN_REAL_AND_COMPLEX(tanh) TARN_REAL_AND_COMPLEX(atanh)
TARN_REAL_AND_COMPLEX(exp)  TARN_REAL_AND_COMPLEX(log)
TARN_EACH_TYPE(TARN_OF_ONE, exp2)   TARN_EACH_TYPE(TARN_OF_ONE, log2)
TARN_EACH_TYPE(TARN_OF_ONE, exp10)  TARN_EACH_TYPE(TARN_OF_ONE, log10)
TARN_EACH_TYPE(TARN_OF_ONE, expm1)  TARN_EACH_TYPE(TARN_OF_ONE, log1p)
TARN_EACH_TYPE(TARN_OF_ONE, erf)    TARN_EACH_TYPE(TARN_OF_ONE, erfc)
TARN_EACH_TYPE(TARN_OF_ONE, tgamma) TARN_EACH_TYPE(TARN_OF_ONE, cbrt)
TARN_EACH_TYPE(TARN_OF_ONE, j0)     TARN_EACH_TYPE(TARN_OF_ONE, y0)
TARN_EACH_TYPE(TARN_OF_ONE, j1)     TARN_EACH_TYPE(TARN_OF_ONE, y1)
TARN_EACH_TYPE(TARN_OF_ORDER, jn)   TARN_EACH_TYPE(TARN_OF_ORDER, yn)
TARN_EACH_TYPE(TARN_OF_TWO, atan2)  TARN_EACH_TYPE(TARN_REAL_OF_COMPLEX, carg)
TARN_EACH_TYPE(TARN_OF_TWO, hypot)  TARN_EACH_TYPE(TARN_REAL_OF_COMPLEX, cabs)
TARN_EACH_TYPE(TARN_OF_TWO, pow)    TARN_EACH_TYPE(TARN_COMPLEX_POWER, cpow)
TARN_EACH_TYPE(TARN_OF_COMPLEX, csqrt)
#ifdef __x86_64__  // Of two zeros these give the second, and g++ would swap them at will.
TARN_EACH_TYPE(TARN_OF_TWO, fmin)   TARN_EACH_TYPE(TARN_OF_TWO, fmax)
#endif
// clang-format on

#undef TARN_UNFOLDED
#undef TARN_UNFOLDED_BUILTIN
#undef TARN_UNFOLDED_REAL
#undef TARN_OF_ONE
#undef TARN_OF_TWO
#undef TARN_OF_ORDER
#undef TARN_OF_COMPLEX
#undef TARN_REAL_OF_COMPLEX
#undef TARN_COMPLEX_POWER
#undef TARN_EACH_TYPE
#undef TARN_REAL_AND_COMPLEX

#endif
