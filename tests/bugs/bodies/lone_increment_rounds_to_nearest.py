"""`+=` on an element, outside any step or loop, ignores the caller's rounding mode.

Promise: docs/program/arrays.md, `a(i)` "acts as a number of the array's type".
Cause: the store makes the addition, and is not told the mode. The control makes it in a step.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cfenv>

void test() {
  const auto sum = fresh<double>("sum", Domain(1));
  sum(0) = 1;
  std::fesetround(FE_UPWARD);
#ifdef CONTROL
  tarn::step([&] { sum(0) += 1e-40; });
#else
  sum(0) += 1e-40;
#endif
  std::fesetround(FE_TONEAREST);
  compare("the sum", sum(0), 1 + 0x1p-52);
}
""",
)
