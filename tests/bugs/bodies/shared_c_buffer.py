"""fcvt and ecvt give other iterations' digits, as a worker's threads share their buffer.

Promise: docs/guarantees.md, "A body computes what it would in a serial loop over the snapshot, or does not compile,
or fails its loop". docs/program/loops.md makes a loop serial for five such functions, but not for these.
What happens: about 1% of a million values are wrong, on nodes of two threads.
Expected: the plain loop's values, or an error.
How often: always, with two or more threads.
Cause: caller/library/interposed.cpp, TARN_BUFFERED, lists five of the C library's functions that have a static buffer.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cstdlib>

// Rounds to two decimals as printing does, and gives hundredths.
double hundredths(double value) {
  int point = 0, negative = 0;
#ifdef CONTROL
  char digits[40];
  fcvt_r(value, 2, &point, &negative, digits, sizeof digits);
#else
  const char* digits = fcvt(value, 2, &point, &negative);
#endif
  return std::atol(digits);
}

void test() {
  const auto out = fresh<double>("out", Domain(1 << 22));
  tarn::forall(out.domain(), [=](Index k) { out(k) = hundredths(1 + 0.37 * k); });
  compare("hundredths", out.get(), [](Index k) { return hundredths(1 + 0.37 * k); });
}
""",
    threads=2,
)
