// Lets another thread stop the loops that this one runs.
#pragma once

#include <atomic>

namespace tarn::loops {

// Once what it points to is set, each of this thread's loops fails at its next census.
inline thread_local const std::atomic<bool>* interruption = nullptr;

}  // namespace tarn::loops
