// The page from which a traced call or a stage loads the values that it lacks: see
// detail::GuardPage.
#pragma once

#include <cstdint>

namespace tarn::worker {

const void* guard_page();

// For the handler of SIGSEGV. If the fault was there, the thread leaves its call's window once the
// handler has returned, and so has its floating-point controls and signal mask back.
bool absorb_guard_fault(const void* address, void* signal_context);
// The address of this thread's latest such fault since the last call, or 0.
std::uintptr_t take_guard_fault();

}  // namespace tarn::worker
