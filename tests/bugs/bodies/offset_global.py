"""A global table whose pointer is offset, so that it is indexed by year or from 1, is all zeros in a body.

Promise: docs/guarantees.md, "a global that `main` changed has that value or gives an error"; docs/program/loops.md,
globals "have the values that `main` gave them, or else the loop fails".
What happens: the table is allocated by a static initialiser and kept as `new double[n] - first`, as ports of Fortran
and Numerical Recipes' vector(lo, hi) do. `main` fills it. Every iteration reads the worker's own block, which has what
the initialiser left, and the loop succeeds.
Expected: main's values, or an error.
How often: always.
Cause: blocks of Zone::kInitialisers are found only by following aligned words that point inside them
(worker/globals/start.cpp, reachable_blocks; capture.cpp, Capture::follow). One that isn't found is neither compared,
sent, protected nor closed, and the worker has its own at the same address.
"""

# Open bug: expected to fail.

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
