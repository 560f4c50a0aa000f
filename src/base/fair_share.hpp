// How users share a pool that has no quota.
#pragma once

#include <cstdint>

namespace tarn {

// Whether one user may hold `own` of a pool of `size`, where all users together then hold `used`.
// Its last quarter is only for those who take no more than they leave, so that whoever holds most
// is refused first.
inline bool is_fair_share(std::uint64_t own, std::uint64_t used, std::uint64_t size) {
  return used <= size - size / 4 || (used <= size && own <= size - used + 1);
}

}  // namespace tarn
