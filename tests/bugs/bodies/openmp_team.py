"""A routine that shares its work out among omp_get_max_threads() threads does a quarter of it in a body.

Promise: docs/guarantees.md, "A body computes what it would in a serial loop over the snapshot, or does not compile,
or fails its loop"; docs/program/loops.md lets a body use OpenMP.
What happens: omp_get_max_threads() gives main's 4, but the region has a team of one. So only thread 0's share is done,
and the loop succeeds. OpenMP promises the full team here, as dynamic adjustment is off.
Expected: the plain loop's sums, or an error.
How often: always.
Cause: worker/ambient/ambient.cpp, Ambient::Ambient, calls omp_set_max_active_levels(0) and then
omp_set_num_threads(main's).
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <omp.h>

// The water in a column of 48 levels.
double column_water(Index column) {
  const int levels = 48, threads = omp_get_max_threads();
  std::vector<double> part(threads);
#pragma omp parallel
  {
#ifdef CONTROL
    const int threads = omp_get_num_threads();
#endif
    const int me = omp_get_thread_num();
    for (int k = me * levels / threads; k < (me + 1) * levels / threads; ++k) part[me] += column + k;
  }
  double total = 0;
  for (const double one : part) total += one;
  return total;
}

void test() {
  const auto water = fresh<double>("water", Domain(200));
  tarn::forall(water.domain(), [=](Index k) { water(k) = column_water(k); });
  compare("columns", water.get(), column_water);
}
""",
    "-fopenmp",
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
