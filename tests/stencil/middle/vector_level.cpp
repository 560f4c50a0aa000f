// An executable's definition comes before the library's, so the workers use no AVX-512.
#include "tarn/detail/vectors.hpp"

std::size_t tarn::detail::vector_level() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx2") ? 1 : 0;
#else
  return 0;
#endif
}
