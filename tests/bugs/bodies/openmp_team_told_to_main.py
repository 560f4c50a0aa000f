"""An OpenMP region in a body has the number of threads that main was told."""

from _serial import check

check(
    r"""
#include <omp.h>

int told;

double mean_of_members(Index column) {
  double total = 0;
#ifdef CONTROL
#pragma omp parallel reduction(+ : total) num_threads(told)
#else
#pragma omp parallel reduction(+ : total)
#endif
  total += column + 1;
  return total / told;
}

void test() {
  told = omp_get_max_threads();
  const auto out = fresh<double>("out", Domain(30));
  tarn::forall(out.domain(), [=](Index k) { out(k) = mean_of_members(k); });
  compare("means", out.get(), mean_of_members);
}
""",
    "-fopenmp",
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
