// The processor's floating-point modes: how it rounds, and whether it flushes tiny numbers to zero.
#pragma once

#include <cstdint>

namespace tarn::ambient {

// The bits in which the control registers differ from a new process's.
enum class Modes : std::uint32_t { kDefault };

// This thread's. Each takes about 5 ns.
Modes current_modes();
void set_modes(Modes modes);

// The exception flags that raise SIGFPE.
int enabled_traps();

// The same modes, but no operation raises SIGFPE.
Modes without_traps(Modes modes);

// Whether the executable or a library that travels may hold an instruction that sets them, as
// _MM_SET_FLUSH_ZERO_MODE compiles to. Otherwise only a call of <cfenv> can.
bool program_sets_modes_inline();

}  // namespace tarn::ambient
