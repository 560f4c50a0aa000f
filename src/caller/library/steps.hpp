// Which step the calling thread is in, and how an operation outside one gets a step of its own.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "caller/library/saves.hpp"
#include "caller/loops/open_step.hpp"

namespace tarn::library {

// Null outside a step. An OpenMP team shares one, so its use needs a Crew::StepLock.
loops::OpenStep* open_step();

// For what a step may do on top of the unsaved ones before it.
void finish_saves_unless_in_step();

// A step that uses only this array, and so waits for no other's groups. No step may be open.
void step_on(detail::Slot array, const std::function<void()>& closure);

// Runs `work` in the open step, or else in one that is then saved, and run again after a conflict.
// After kRunsInCaller it runs once more, in an open step that has locked all the arrays.
// In any step it may run again after kStaticsChanged, when it must have left nothing written.
void in_step(std::string_view what, const loops::Reach& reach,
             absl::FunctionRef<Status(loops::OpenStep&)> work,
             const std::function<void(recovery::Next)>& before_next_try = {});

// Likewise for a loop that is made of several, which `parts` calls as a step's closure would.
void in_parts(const std::string& what, const std::function<void()>& parts);

}  // namespace tarn::library
