"""An OpenMP region has the team that main was told of, though that team keeps threadprivate state."""

from _serial import check

check(
    r"""
#include <omp.h>

int told;
thread_local int warmed_up;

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
#pragma omp parallel
  warmed_up = 1;
  const auto out = fresh<double>("out", Domain(30));
  tarn::forall(out.domain(), [=](Index k) { out(k) = mean_of_members(k); });
  compare("means", out.get(), mean_of_members);
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
