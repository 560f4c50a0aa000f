"""A double that is added to a float element is cut to float's range first.

Promise: docs/program/loops.md, increments "give the exact sum of the value and all increments, rounded once. A `double`
is not first rounded to `float`".
What happens: a million increments of 5e-46 leave 0, not 5e-40. Increments of 1e39 and -1e39 leave NaN.
Expected: the exact sum, rounded once.
How often: always.
Cause: include/tarn/element.hpp, Element::add_number, splits the double into floats, although terms travel as doubles.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#ifdef CONTROL
constexpr double kSmall = 0x1p-100, kLarge = 1e30;
#else
constexpr double kSmall = 0x1p-151, kLarge = 1e39;
#endif

void test() {
  constexpr Index n = 1 << 20;
  const auto total = fresh<float>("total", Domain(2));
  tarn::forall(Domain(n), [=](Index k) {
    total(0) += kSmall;
    total(1) += k == 0 ? kLarge : k == 1 ? -kLarge : 1.0;
  });
  compare("small increments", total(0), float(n * kSmall));
  compare("large increments that cancel", total(1), n - 2);
}
""",
    may_refuse=False,
)
