"""main finds in errno what a parallel loop's mathematical functions have left there."""

from _serial import check

check(
    r"""
#include <cerrno>
#include <cmath>

void test() {
  const auto out = fresh<double>("out", Domain(1000));
  errno = 0;
  tarn::forall(out.domain(), [=](Index k) {
    out(k) = std::log(k - 5.5);
#ifdef CONTROL
    if (errno == ENOMEM) out(k) = 0;  // A body that names errno runs serially.
#endif
  });
  compare("errno", errno, EDOM);
}
"""
)
