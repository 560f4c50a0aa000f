// A library's pages change under a running process if its file is overwritten in place.
#pragma once

namespace tarn::worker {

// Ends the worker if a library that was loaded at the first call has been changed since. One that
// was removed, or replaced by another file, is still mapped as it was.
void exit_if_libraries_changed();

}  // namespace tarn::worker
