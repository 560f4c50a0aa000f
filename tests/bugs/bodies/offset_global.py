"""A global table whose pointer is offset has main's values in a body."""

from _serial import check

check(
    r"""
struct ByYear {
#ifdef CONTROL
  ByYear(int first, int last) : values(new double[last - first + 1]()), first(first) {}
  double& operator[](Index year) const { return values[year - first]; }
#else
  ByYear(int first, int last) : values(new double[last - first + 1]() - first), first(first) {}
  double& operator[](Index year) const { return values[year]; }
#endif
  double* values;
  int first;
};
ByYear co2(1850, 2100);

void test() {
  for (int year = 1850; year <= 2100; ++year) co2[year] = 280 + 0.9 * (year - 1850);
  const auto forcing = fresh<double>("forcing", Domain(251));
  tarn::forall(forcing.domain(), [=](Index k) { forcing(k) = co2[1850 + k]; });
  compare("co2", forcing.get(), [](Index k) { return co2[1850 + k]; });
}
"""
)
