"""Increments of type long double that lie beyond a double's range give their sum, or an error."""

from _serial import check

check(
    r"""
#ifdef CONTROL
constexpr long double kLarge = 1e300L;
#else
constexpr long double kLarge = 1e400L;
#endif

void test() {
  const auto sum = fresh<double>("sum", Domain(1));
  tarn::forall(Domain(3), [=](Index k) { sum(0) += k == 0 ? kLarge : k == 1 ? -kLarge : 5.0L; });
  compare("the sum", sum(0), 5);
}
""",
)
