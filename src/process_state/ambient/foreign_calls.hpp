// Notices when a serial loop's body calls out of the program's own modules, to any function that is
// not known to do the same in a worker as in the program.
#pragma once

namespace tarn::ambient {

// In a worker, after all other redirections and before any body runs.
void watch_foreign_calls();

bool has_made_foreign_call();
void note_foreign_call();
void forget_foreign_calls();

}  // namespace tarn::ambient
