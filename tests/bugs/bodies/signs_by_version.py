"""One body on equal inputs gives zeros and NaNs of both signs, according to the layout and to timing.

Promise: docs/guarantees.md, "Shipping or fetching never changes the output"; docs/program/arrays.md, "The distribution
and the block shape change speed, never results". Only `lanes` is excused for a NaN that becomes another.
What happens: every element of `a` is -0 and every one of `b` is +0. fmin(2 * a, b) is -0 for some elements and +0 for
the rest, so an angle that is worked out from it is 180 degrees here and -180 there. With a missing value (NAN) in one
array and 0/0 in the other, 0.3 * a + 0.7 * b is "nan" for some and "-nan" for the rest. The counts change with the
block shape, so two runs' files differ.
Expected: the same bits in every element.
How often: always, with g++ 12 at the default -O3.
Cause: the dense, general and record versions of a body (detail/dense.hpp, kernel.hpp, records.hpp) are compiled apart,
and the compiler orders the operands of + and * as it likes in each. The half about fmin has been fixed. See
journal/bugs/zeros-of-either-sign.md.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cmath>

void test() {
  constexpr Index n = 100000;
  const auto a = fresh<double>("a", Domain(n)), b = fresh<double>("b", Domain(n));
  const auto out = fresh<double>("out", Domain(n).distributed(tarn::Distribution::block, {10000}));
  const auto all_alike = [&](const char* what) {
    const std::vector<double> got = out.get();
    compare(what, got, [&](Index) { return got[0]; });
  };
  const volatile double zero = 0;
#ifdef CONTROL
  const double minus_zero = -1, invalid = 1;
#else
  const double minus_zero = -0.0, invalid = zero / zero;
#endif
  a.put(std::vector(n, minus_zero));
  tarn::forall(out.domain(), [=](Index k) { out(k) = std::fmin(2 * a(k), b(k)); });
  all_alike("fmin of zeros, against element 0");

  a.put(std::vector<double>(n, NAN));
  b.put(std::vector(n, invalid));
  tarn::forall(out.domain(), [=](Index k) { out(k) = 0.3 * a(k) + 0.7 * b(k); });
  all_alike("a sum of NaNs, against element 0");
}
""",
    may_refuse=False,
)
