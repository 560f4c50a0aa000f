"""In tarn::lanes, std::numeric_limits of the function's number type gives 0 for epsilon, min, max, infinity and NaN.

Promise: docs/guarantees.md, "`tarn::lanes` ... give[s] the bits of the plain loop"; docs/program/stencils.md, it
"returns what the plain call would", for a function that is "generic over its number type".
What happens: in a body the type is detail::Pack, for which the primary template of std::numeric_limits returns a
Pack of zeros. A guard against dividing by 0 gives NaN, and "missing" becomes 0. Outside a body the same call is right.
Expected: the plain call's values, or a compile error.
How often: always.
Cause: include/tarn/lanes.hpp. Pack has no std::numeric_limits, and nothing compares a lane with the plain call.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <limits>
#ifdef CONTROL
template <class T> using Limits = std::numeric_limits<double>;
#else
template <class T> using Limits = std::numeric_limits<T>;
#endif

void test() {
  const auto ratio = [](auto top, auto bottom) {
    using T = decltype(top);
    using std::max;
    return top / max(bottom, T(Limits<T>::epsilon()));
  };
  const auto out = fresh<double>("out", Domain(1200));
  tarn::forall(out.domain(), [=](Index k) { out(k) = tarn::lanes(ratio, double(k % 3), double(k % 3)); });
  compare("a guarded ratio", out.get(), [=](Index k) { return ratio(double(k % 3), double(k % 3)); });
}
"""
)
