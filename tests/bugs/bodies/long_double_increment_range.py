"""Increments of type long double that lie beyond a double's range leave NaN, though their sum is within it.

Promise: docs/program/loops.md, increments "give the exact sum of the value and all increments, rounded once".
Cause: a long double is split into doubles.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#ifdef CONTROL
constexpr long double kLarge = 1e300L;
#else
constexpr long double kLarge = 1e400L;
#endif

void test() {
  const auto sum = fresh<double>("sum", Domain(1));
  tarn::forall(Domain(3), [=](Index k) { sum(0) += k == 0 ? kLarge : k == 1 ? -kLarge : 5.0L; });
  compare("the sum", sum(0), 5);
}
""",
)
