// Turns mechanisms off, for a trial of what each gains. Set TARN_WITHOUT alike for the nodes and
// the program, to some of: standins, lending, handing, rounding, hedging, restarting.
#pragma once

#include <cstdlib>
#include <string_view>

namespace tarn {

inline bool is_without(std::string_view mechanism) {
  const char* const words = std::getenv("TARN_WITHOUT");
  return words != nullptr && std::string_view(words).find(mechanism) != std::string_view::npos;
}

}  // namespace tarn
