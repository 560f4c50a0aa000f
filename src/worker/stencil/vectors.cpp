#include "tarn/detail/vectors.hpp"

namespace tarn::detail {

std::size_t vector_level() {
#ifdef __x86_64__
  const bool wide = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
                    __builtin_cpu_supports("avx512dq");
  return wide ? 2 : __builtin_cpu_supports("avx2") ? 1 : 0;
#else
  return 0;
#endif
}

}  // namespace tarn::detail
