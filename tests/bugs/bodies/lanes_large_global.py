"""A function for tarn::lanes may read a global vector of 2 MiB."""

from _serial import check

check(
    r"""
std::vector<double> coefficients;

void test() {
  coefficients.assign(1 << 18, 2.0);
  const auto series = [](auto x) {
    for (int k = 0; k < 200; ++k) x = x + coefficients[1000 * k];
    return x;
  };
#ifdef CONTROL
  compare("the sum", tarn::reduce(Domain(1000), tarn::sum, [=](Index) { return series(1.0); }), 401000);
#else
  compare("the sum", tarn::reduce(Domain(1000), tarn::sum, [=](Index) { return tarn::lanes(series, 1.0); }), 401000);
#endif
}
""",
    may_refuse=False,
)
