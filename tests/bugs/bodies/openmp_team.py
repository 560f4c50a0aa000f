"""An OpenMP region in a body has as many threads as omp_get_max_threads() has said."""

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
