// Which step the calling thread is in, and how an operation outside one gets a step of its own.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "caller/loops/open_step.hpp"

namespace tarn::library {

// Null outside a step.
loops::OpenStep* open_step();

// Waits for this thread's overlapped saves. Throws if one failed and the program has not been told.
void finish_saves();

// Runs `work` in the open step, or else in one that is then saved, and run again after a conflict.
// `after_conflict` is then called first.
void in_step(std::string_view what, const loops::Reach& reach,
             absl::FunctionRef<Status(loops::OpenStep&)> work,
             const std::function<void()>& after_conflict = {});

}  // namespace tarn::library
