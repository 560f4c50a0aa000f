#include "process_state/ambient/exception_flags.hpp"

namespace tarn::ambient {

constinit thread_local FlagKnowledge flag_knowledge;

void note_parallel_loop(int raised) {
  const int traps = fegetexcept();
  flag_knowledge.unknown |=
      kWatchableFlags & ~(flag_knowledge.cleared | traps | std::fetestexcept(FE_ALL_EXCEPT));
  fesetexcept((raised | FE_INEXACT) & ~traps);
}

const char* name_of_flag(int flags) {
  if ((flags & FE_INVALID) != 0) return "FE_INVALID";
  if ((flags & FE_DIVBYZERO) != 0) return "FE_DIVBYZERO";
  if ((flags & FE_OVERFLOW) != 0) return "FE_OVERFLOW";
  return (flags & FE_UNDERFLOW) != 0 ? "FE_UNDERFLOW" : "FE_INEXACT";
}

}  // namespace tarn::ambient
