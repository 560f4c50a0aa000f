// Finds out whether a body can be left with a jump, which runs no destructors.
#pragma once

namespace tarn::worker {

// Whether the running function that `return_address` lies in was called by `caller`, and has no
// table of destructors and handlers. It unwinds the stack, so it is slow.
bool is_bare_frame(const void* return_address, const void* caller);

}  // namespace tarn::worker
