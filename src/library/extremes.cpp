// Finds the least or greatest of many values, with the widest vectors that the processor has.
#include <algorithm>
#include <limits>

#include "tarn/reducers.hpp"

namespace tarn::detail {
namespace {

// An integer that orders values so that the one wanted is the least.
template <class T>
[[gnu::always_inline]] inline auto key_of(T value, bool greatest, bool skip_nan) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(value ^ (greatest ? ~T{0} : T{0}));
  } else {
    using Key = std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>;
    constexpr Key kMost = std::numeric_limits<Key>::max();
    const auto bits = std::bit_cast<Key>(value);
    const Key ordered =
        bits ^ ((bits >> (8 * sizeof(T) - 1)) & kMost) ^ (greatest ? ~Key{0} : Key{0});
    return (bits & kMost) > std::bit_cast<Key>(std::numeric_limits<T>::infinity())
               ? (skip_nan ? kMost : ~kMost)
               : ordered;
  }
}

template <class T>
[[gnu::always_inline]] inline Index position_in(const T* values, Index count, bool greatest,
                                                bool skip_nan) {
  // Only the best run is searched again for the position.
  constexpr Index kRun = 128;
  auto best = key_of(values[0], greatest, skip_nan);
  Index position = 0;
  for (Index begin = 0; begin < count; begin += kRun) {
    auto least = best;
    for (Index k = begin; k < std::min(begin + kRun, count); ++k)
      least = std::min(least, key_of(values[k], greatest, skip_nan));
    if (least < best) position = begin;
    best = least;
  }
  while (key_of(values[position], greatest, skip_nan) != best) ++position;
  return position;
}

#ifndef __clang__  // It refuses these two together.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default"), gnu::flatten]]
#endif
Index find_extreme(
    ElementType type, const void* values, Index count, bool greatest, bool skip_nan) {
  return with_element_type(type, [&]<class T>(T) {
    return position_in(static_cast<const T*>(values), count, greatest, skip_nan);
  });
}

}  // namespace

Index extreme_position(ElementType type, const void* values, Index count, bool greatest,
                       bool skip_nan) {
  return find_extreme(type, values, count, greatest, skip_nan);
}

}  // namespace tarn::detail
