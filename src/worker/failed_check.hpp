// For the engine's checks of its own work, which every build makes before a step is committed.
#pragma once

#include "base/status.hpp"

namespace tarn::worker {

// It is a bug in Tarn, but the step can still fail cleanly, so it doesn't stop the user's program.
template <class... Args>
Status failed_check(fmt::format_string<Args...> found, Args&&... args) {
  return fault(Code::kInvalid,
               "Tarn has found a fault in its own work, so nothing was written: {}. Please report "
               "this as a bug",
               fmt::format(found, std::forward<Args>(args)...));
}

inline Status reply_of_wrong_size() {
  return failed_check("a worker's reply had another size than was asked for");
}

}  // namespace tarn::worker
