"""Generic code that asks for the size of its number type gets that of a proxy.

Promise: docs/program/arrays.md, `a(i)` "acts as a number of the array's type", and docs/program/stencils.md, lanes
"returns what the plain call would".
What happens: sizeof gives the size of tarn::Element, or of a pack of lanes. std::is_same of an element and its number
is false, too.
Expected: the plain loop's values, or a compile error.
How often: always.
Cause: no library can change sizeof, and the standard containers rely on std::is_same of what they are handed.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
template <class T>
double tolerance_for(T) { return sizeof(T) == sizeof(float) ? 1e-6 : 1e-12; }

void test() {
  const auto a = fresh<float>("a", Domain(10));
#ifdef CONTROL
  const auto body = [=](Index k) { return tolerance_for(+a(k)); };
#else
  const auto body = [=](Index k) { return tolerance_for(a(k)); };
#endif
  compare("tolerance", tarn::reduce(a.domain(), tarn::max, body), 1e-6);
}
"""
)
