// The clock by which resident loops are timed.
#pragma once

#include <chrono>

namespace tarn::resident {

using Seconds = double;

inline Seconds seconds_now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace tarn::resident
