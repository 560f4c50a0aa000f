"""In tarn::lanes, std::numeric_limits of the function's number type is the number's."""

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
