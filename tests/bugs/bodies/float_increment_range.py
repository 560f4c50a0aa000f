"""A double that is added to a float element is not first cut to float's range."""

from _serial import check

check(
    r"""
#ifdef CONTROL
constexpr double kSmall = 0x1p-100, kLarge = 1e30;
#else
constexpr double kSmall = 0x1p-151, kLarge = 1e39;
#endif

void test() {
  constexpr Index n = 1 << 20;
  const auto total = fresh<float>("total", Domain(2));
  tarn::forall(Domain(n), [=](Index k) {
    total(0) += kSmall;
    total(1) += k == 0 ? kLarge : k == 1 ? -kLarge : 1.0;
  });
  compare("small increments", total(0), float(n * kSmall));
  compare("large increments that cancel", total(1), n - 2);
}
""",
    may_refuse=False,
)
