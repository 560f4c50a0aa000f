// The processor's floating-point modes: how it rounds, and whether it flushes tiny numbers to zero.
#pragma once

#include <cstdint>

namespace tarn::exact {

// The bits in which the control registers differ from a new process's.
enum class Modes : std::uint32_t { kDefault };

// This thread's. Each takes about 5 ns.
Modes current_modes();
void set_modes(Modes modes);

// Whether operands that are subnormal count as zero. A minimum then differs from a comparison and a
// choice, and a compiler puts either for the other, so only one version of a body may run.
bool reads_tiny_as_zero(Modes modes);

// The same modes, but no operation raises SIGFPE.
Modes without_traps(Modes modes);

}  // namespace tarn::exact
