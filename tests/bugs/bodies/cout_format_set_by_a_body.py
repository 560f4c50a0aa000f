"""A format that a body sets on std::cout reaches main."""

from _serial import check

check(
    r"""
#include <iomanip>
#include <iostream>

void test() {
  const auto report = [](Index k) {
    if (k == 0) std::cout << std::setprecision(12);
    std::cout << (k + 1) / 7.0 << std::endl;
  };
#ifdef CONTROL
  for (Index k = 0; k < 6; ++k) report(k);
#else
  tarn::forall(Domain(6), report);
#endif
  compare("the precision", std::cout.precision(), 12);
}
""",
)
