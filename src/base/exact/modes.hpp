// The processor's floating-point modes: how it rounds, and whether it flushes tiny numbers to zero.
#pragma once

#include <cstdint>

namespace tarn::exact {

// The bits in which the control registers differ from a new process's.
enum class Modes : std::uint32_t { kDefault };

// This thread's. Each takes about 5 ns.
Modes current_modes();
void set_modes(Modes modes);

// Whether it rounds other than to nearest, or reads subnormals as zero. Compilers assume neither,
// so only a body's general version may then run.
bool tells_versions_apart(Modes modes);

// The same modes, but no operation raises SIGFPE.
Modes without_traps(Modes modes);

}  // namespace tarn::exact
