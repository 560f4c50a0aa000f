// What a program may do with the processor's floating-point modes.
#pragma once

#include "base/exact/modes.hpp"

namespace tarn::ambient {

using exact::current_modes;
using exact::Modes;
using exact::set_modes;
using exact::without_traps;

// The exception flags that raise SIGFPE.
int enabled_traps();

// Whether the executable or a library that travels may hold an instruction that sets them, as
// _MM_SET_FLUSH_ZERO_MODE compiles to. Otherwise only a call of <cfenv> can.
bool program_sets_modes_inline();
// Likewise, whether its own code may read the exception flags.
bool program_reads_flags_inline();
// Or the processor's clock or random numbers.
bool program_reads_clock_inline();

}  // namespace tarn::ambient
