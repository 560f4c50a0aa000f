// The saves of overlapped steps, from when their closures return until somebody has heard how they
// ended: by wait(), by the thread's next call, or as the thread or the program ends.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/status.hpp"
#include "tarn/step.hpp"

namespace tarn::library {

inline constexpr std::string_view kStep = "a step";

// Throws unless the step was saved, or one of its name had been.
bool was_saved(const Status& status);

// Runs `save` once this thread's earlier saves have ended. It must fail if one of those has. When
// nobody would be left to wait for it, as in a destructor after main, it returns or throws only
// once the save has ended.
Saving start_save(std::function<Status()> save, bool has_changed_variables = false);
// For a step that was skipped: it stands for the thread's earlier saves.
Saving skipped_save();

// Whether the thread's next step may begin on top of its saves. Waits while too many are going on.
bool may_overlap();

// Those of the thread whose OpenMP team this one is in. finish_saves() waits for them too.
inline thread_local const Saving* teams_saves = nullptr;
// Nothing if the thread has none.
std::optional<Saving> unfinished_saves();

// Waits for this thread's saves.
void await_saves();
// The same, and then throws the first failure that the program has not been told of. Call it before
// anything that catches errors in order to try again, which would otherwise swallow that one.
void finish_saves();
// How many failed saves this thread has been told of.
std::uint64_t failures_told();

// As the process ends. Waits for all threads' saves, and prints the failures that nobody has heard
// of. False if that or an earlier thread's end has found one.
bool finish_all_saves();
// In its place, if the process must end at once. It may be called from a signal's handler.
bool abandon_all_saves();

}  // namespace tarn::library
