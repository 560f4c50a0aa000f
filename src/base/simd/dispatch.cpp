#include "base/simd/dispatch.hpp"

#include <atomic>

namespace tarn::simd {
namespace {

std::atomic<Level>& chosen() {
  static std::atomic<Level> level = supported_levels().back();
  return level;
}

}  // namespace

std::vector<Level> supported_levels() {
  std::vector<Level> levels{Level::kBaseline};
#ifdef __x86_64__
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") ||
      !__builtin_cpu_supports("fma")) {
    return levels;
  }
  levels.push_back(Level::kAvx2);
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw")) {
    levels.push_back(Level::kAvx512);
  }
#endif
  return levels;
}

Level level() { return chosen().load(std::memory_order_relaxed); }
void set_level(Level supported) { chosen().store(supported, std::memory_order_relaxed); }

}  // namespace tarn::simd
