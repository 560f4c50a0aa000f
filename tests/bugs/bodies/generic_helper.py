"""A generic helper that asks whether an element is floating-point is right, or does not compile."""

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
