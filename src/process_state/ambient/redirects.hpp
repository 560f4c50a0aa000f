// The C library's functions that a body can misuse, but that the runtime and the system's libraries
// call too often to be interposed.
#pragma once

namespace tarn::ambient {

// In a worker, before any body runs: watches the calls that the executable and its own libraries
// make.
void redirect_own_modules();

}  // namespace tarn::ambient
