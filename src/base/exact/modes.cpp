#include "base/exact/modes.hpp"

#include <fpu_control.h>

namespace tarn::exact {
namespace {

#ifdef __x86_64__
// The upper half is MXCSR, and the lower the x87's control word.
constexpr std::uint32_t kFlags = 0x003f'0000;
constexpr std::uint32_t kTraps = 0x1f80'003f;
constexpr std::uint32_t kTellingModes = 0x6040'0c00;
constexpr std::uint32_t kInitial = 0x1f80'0000 | _FPU_DEFAULT;

std::uint32_t read_registers() {
  fpu_control_t x87 = 0;
  _FPU_GETCW(x87);
  return __builtin_ia32_stmxcsr() << 16 | x87;
}

void write_registers(std::uint32_t bits) {
  const auto x87 = static_cast<fpu_control_t>(bits);
  _FPU_SETCW(x87);
  __builtin_ia32_ldmxcsr(bits >> 16);
}
#else
constexpr std::uint32_t kFlags = 0;
constexpr std::uint32_t kTraps = 0x9f00;
constexpr std::uint32_t kTellingModes = 0x01c0'0000;
constexpr std::uint32_t kInitial = _FPU_DEFAULT;

std::uint32_t read_registers() {
  fpu_control_t bits = 0;
  _FPU_GETCW(bits);
  return bits;
}

void write_registers(std::uint32_t bits) { _FPU_SETCW(bits); }
#endif

}  // namespace

Modes current_modes() { return Modes{(read_registers() & ~kFlags) ^ kInitial}; }

void set_modes(Modes modes) {
  write_registers((read_registers() & kFlags) | (static_cast<std::uint32_t>(modes) ^ kInitial));
}

bool tells_versions_apart(Modes modes) {
  return (static_cast<std::uint32_t>(modes) & kTellingModes) != 0;
}

Modes without_traps(Modes modes) { return Modes{static_cast<std::uint32_t>(modes) & ~kTraps}; }

}  // namespace tarn::exact
