"""Exception flags that main clears and tests without a call miss what the loop raised.

Promise: docs/program/loops.md, "To test a flag after a loop, clear it before". docs/internals/ambient.md excuses flags
that are read without a call under "Limits". Fortran's ieee_set_flag and ieee_get_flag use the same instructions.
What happens: main clears the flags with _MM_SET_EXCEPTION_STATE, the loop divides by 0, and
_MM_GET_EXCEPTION_STATE says that nothing did.
Expected: the flag is set, or an error.
How often: always.
Cause: flag_knowledge learns only from the interposed <cfenv> functions (caller/library/interposed.cpp), and
worker/ambient/modes.cpp looks for ldmxcsr but not for stmxcsr.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <xmmintrin.h>
#include <cfenv>

void test() {
  const auto depth = fresh<double>("depth", Domain(1000));
#ifdef CONTROL
  std::feclearexcept(FE_DIVBYZERO);
#else
  _MM_SET_EXCEPTION_STATE(0);
#endif
  tarn::forall(depth.domain(), [=](Index k) { depth(k) = 1 / depth(k); });
#ifdef CONTROL
  compare("a division by zero is flagged", std::fetestexcept(FE_DIVBYZERO) != 0, true);
#else
  compare("a division by zero is flagged", (_MM_GET_EXCEPTION_STATE() & _MM_EXCEPT_DIV_ZERO) != 0, true);
#endif
}
"""
)
