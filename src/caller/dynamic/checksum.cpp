#include "caller/dynamic/loops.hpp"
#include "tarn/reduce.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tarn::dynamic {

std::uint64_t checksum(const Array& any) {
  if (count_of(any.extents()) == 0) return 0;
  const Point<kMaxRank> n = widened(any.extents(), 1);
  return any.visit([&]<class T>(const tarn::Array<T, kMaxRank>& array) -> std::uint64_t {
    return reduce(array.domain(), sum, [=](Index i, Index j, Index k, Index l) -> std::uint64_t {
      const T value = array(i, j, k, l);
      return XXH3_64bits_withSeed(&value, sizeof value, ((i * n[1] + j) * n[2] + k) * n[3] + l);
    });
  });
}

}  // namespace tarn::dynamic
