"""main sees all that a reduction's operator writes to statics."""

from _serial import check

check(
    r"""
long merges = 0;

void test() {
#ifdef CONTROL
  constexpr Index n = 4 * 2048;
#else
  constexpr Index n = 63 * 2048;
#endif
  tarn::reduce(Domain(n), [](double a, double b) { return ++merges, a + b; }, [](Index) { return 1.0; });
  compare("merges", merges, n - 1);
}
"""
)
