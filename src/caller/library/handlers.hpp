// Looks at the calling thread's stack as a throw would.
#pragma once

namespace tarn::library {

// Whether an Error that the caller threw would get as far as the function that has `local` on its
// stack, without meeting a handler.
bool would_error_reach(const void* local);

}  // namespace tarn::library
