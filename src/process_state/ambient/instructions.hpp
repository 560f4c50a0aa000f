// The instructions with which a program uses the state of its thread or process without a call.
#pragma once

#include <cstdint>
#include <vector>

#include "process_state/globals/objects.hpp"

namespace tarn::ambient {

enum class Use : std::uint8_t { kSetsModes, kReadsFlags, kReadsClock, kCallsSystem };

// Where the object has them. A place is empty if bytes there may be one, but can't be decoded.
std::vector<globals::Range> find_instructions(const globals::Object& object, Use use);

// In a worker, before any body runs: the system calls and the reads of floating-point flags in the
// program's own code raise SIGTRAP from now on.
void trap_instructions();

// For the handler of that signal: whether it was such a trap, and the thread may go on. A body may
// not, and its loop is then sent to the program.
bool resume_after_trap(void* context, bool is_bodys);

}  // namespace tarn::ambient
