// How long a silent node is worth waiting for, before the step is replayed without it.
#pragma once

#include <algorithm>

#include "base/scheduler.hpp"

namespace tarn::recovery {

inline constexpr Duration kLongestSilence = std::chrono::seconds(10);

// `spent` is what a replay would repeat, and grows during the wait.
//
// Nothing tells a short pause from a long one. Waiting for half as long as a replay would take
// costs little more than the replay if the node is gone, and saves it if not.
inline Duration grace_if_silent(Duration spent) { return std::min(spent / 2, kLongestSilence); }

}  // namespace tarn::recovery
