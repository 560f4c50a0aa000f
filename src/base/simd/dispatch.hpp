// Chooses at run time among the copies of a function that Highway compiled.
//
// Tarn uses Highway's headers but not its own dispatch, which is in a library that spends 7 ms on
// calibrating a timer whenever a process loads it. Include this before any Highway header.
#pragma once

#include <cstdint>
#include <type_traits>
#include <vector>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4)
#define HWY_IS_DEBUG_BUILD 0  // Its assertions call the library.

// The best copy of `name`, which is declared in HWY_NAMESPACE inside the current namespace.
#define TARN_DISPATCH(name) \
  ::tarn::simd::choose(&HWY_STATIC_DISPATCH(name), HWY_CHOOSE_AVX2(name), HWY_CHOOSE_AVX3(name))

namespace tarn::simd {

enum class Level : std::uint8_t { kBaseline, kAvx2, kAvx512 };

// Those that this processor has, lowest first.
std::vector<Level> supported_levels();

// The highest supported level, unless a test or benchmark has set another.
Level level();
void set_level(Level supported);

template <class Function>
Function choose(Function baseline, std::type_identity_t<Function> avx2,
                std::type_identity_t<Function> avx512) {
  const Level wanted = level();
  if (wanted >= Level::kAvx512 && avx512 != nullptr) return avx512;
  if (wanted >= Level::kAvx2 && avx2 != nullptr) return avx2;
  return baseline;
}

}  // namespace tarn::simd
