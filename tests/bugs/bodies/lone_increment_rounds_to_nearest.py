"""`+=` on an element, outside any step or loop, heeds the caller's rounding mode."""

from _serial import check

check(
    r"""
#include <cfenv>

void test() {
  const auto sum = fresh<double>("sum", Domain(1));
  sum(0) = 1;
  std::fesetround(FE_UPWARD);
#ifdef CONTROL
  tarn::step([&] { sum(0) += 1e-40; });
#else
  sum(0) += 1e-40;
#endif
  std::fesetround(FE_TONEAREST);
  compare("the sum", sum(0), 1 + 0x1p-52);
}
""",
)
