// The search for a serial order that explains a history.
#pragma once

#include <cstddef>
#include <limits>
#include <vector>

#include "history/history.hpp"

namespace tarn::history {

inline constexpr Instant kNever = std::numeric_limits<Instant>::max();

// An operation that takes effect between two instants. If `latest` is kNever, it need not.
struct Window {
  const Operation* operation = nullptr;
  Instant earliest = 0;
  Instant latest = 0;
};

struct SearchResult {
  enum class Verdict : std::uint8_t { kOrdered, kImpossible, kGaveUp };
  Verdict verdict = Verdict::kOrdered;
  // Otherwise, the latest operation that no order could get past, and what one such order had in
  // the cells that it or those concurrent with it read differently.
  const Operation* stuck = nullptr;
  std::vector<Access> expected;
  std::vector<Window> order;  // If there is one.
};

SearchResult search_for_order(std::vector<Window> windows);

}  // namespace tarn::history
