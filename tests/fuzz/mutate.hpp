#pragma once

#include <array>
#include <cstring>
#include <string>

#include "simworld/random.hpp"

namespace tarn::fuzz {

// Parsers trip on sizes and counts, so most changes put a telling number in a whole field.
inline void mutate(std::string& bytes, sim::Random& random) {
  constexpr std::array<std::uint64_t, 8> kTelling{0,          1,          2,          4096,
                                                  0x7fffffff, 0xffffffff, 1ULL << 63, ~0ULL};
  if (bytes.empty()) return;
  const std::size_t place = random.below(random.below(2) == 0 ? bytes.size() : 256) % bytes.size();
  const std::uint64_t kind = random.below(16);
  if (kind == 0) return bytes.resize(place);
  if (kind < 6) {
    bytes[place] = static_cast<char>(bytes[place] ^ 1 << random.below(8));
    return;
  }
  const std::size_t width = std::min<std::size_t>(1 << random.below(4), bytes.size() - place);
  std::memcpy(&bytes[place], &kTelling.at(random.below(kTelling.size())), width);
}

}  // namespace tarn::fuzz
