"""fcvt gives each iteration its own digits."""


from _serial import check

check(
    r"""
#include <cstdlib>

// Rounds to two decimals as printing does, and gives hundredths.
double hundredths(double value) {
  int point = 0, negative = 0;
#ifdef CONTROL
  char digits[40];
  fcvt_r(value, 2, &point, &negative, digits, sizeof digits);
#else
  const char* digits = fcvt(value, 2, &point, &negative);
#endif
  return std::atol(digits);
}

void test() {
  const auto out = fresh<double>("out", Domain(1 << 22));
  tarn::forall(out.domain(), [=](Index k) { out(k) = hundredths(1 + 0.37 * k); });
  compare("hundredths", out.get(), [](Index k) { return hundredths(1 + 0.37 * k); });
}
""",
    threads=2,
)
