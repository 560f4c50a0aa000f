// How long a node that holds a step up is worth waiting for, before the step is replayed without
// it.
#pragma once

#include "base/scheduler.hpp"

namespace tarn::recovery {

inline constexpr Duration kLongestSilence = std::chrono::seconds(10);

// `spent` is what a replay would repeat, and grows during the wait.
Duration grace_if_silent(Duration spent);
Duration grace_if_crawling(Duration spent);

// For one that has been set aside at this fraction of the usual speed. `last_spell` is how long the
// last node to recover had been so.
Duration grace_if_slow(Duration spent, double speed, Duration last_spell);

}  // namespace tarn::recovery
