"""A generic helper that asks what kind of number it has takes the wrong branch for an element.

Promise: docs/program/arrays.md, "In an expression, `a(i)` acts as a number of the array's type. Where C++ can't make it
do so, it does not compile".
What happens: `is_missing(sst(k))` is false for every NaN, since T is tarn::Element, which is not floating-point, and
the other branch never uses its argument. sizeof(a(i)) is likewise not the number's.
Expected: the plain loop's count, or a compile error.
How often: always.
Cause: include/tarn/element.hpp. An Element may be bound to any template parameter, and may die without being read.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <cmath>
#include <type_traits>

template <class T>
bool is_missing(T value) {
  if constexpr (std::is_floating_point_v<T>) return std::isnan(value);
  else return false;
}

void test() {
  const auto sst = fresh<float>("sst", Domain(900));
  tarn::forall(sst.domain(), [=](Index k) { sst(k) = k % 3 == 0 ? NAN : 288; });
#ifdef CONTROL
  const auto missing = [=](Index k) { return int(is_missing(+sst(k))); };
#else
  const auto missing = [=](Index k) { return int(is_missing(sst(k))); };
#endif
  compare("missing values", tarn::reduce(sst.domain(), tarn::sum, missing), 300);
}
"""
)
