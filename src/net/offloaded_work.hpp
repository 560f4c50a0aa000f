// Lets a process that is ending stop the work that its event loops have handed to other threads.
#pragma once

#include <shared_mutex>

namespace tarn::net {

// Each piece of such work holds it shared while it runs.
inline std::shared_timed_mutex& offloaded_work() {
  static auto* const kMutex = new std::shared_timed_mutex;  // Threads use it until the very end.
  return *kMutex;
}

}  // namespace tarn::net
