#include "caller/recovery/grace.hpp"

#include <algorithm>

namespace tarn::recovery {
namespace {

constexpr Duration kLongWork = std::chrono::seconds(60);
constexpr Duration kLongestPassingSpell = std::chrono::seconds(30);

}  // namespace

// Nothing tells a short pause from a long one. Waiting for half as long as a replay would take
// costs little more than the replay if the node is gone, and saves it if not.
Duration grace_if_silent(Duration spent) { return std::min(spent / 2, kLongestSilence); }

// It stays so for seconds, so only long work is worth the hope that it recovers.
Duration grace_if_crawling(Duration spent) {
  return spent < kLongWork ? Duration{} : grace_if_silent(spent);
}

// Among hundreds of shared machines one is always slowing down, so a replay for each would let no
// long step end. Waiting for t loses at most (1 - speed) * t, and a replay would lose the rest of
// `spent`. The wait lasts until those are equal, or for longer if such spells are seen to pass.
Duration grace_if_slow(Duration spent, double speed, Duration last_spell) {
  const auto even = std::chrono::duration_cast<Duration>(spent / (2 * (1 - speed)));
  return last_spell > kLongestPassingSpell ? even : std::max(even, 2 * last_spell);
}

}  // namespace tarn::recovery
