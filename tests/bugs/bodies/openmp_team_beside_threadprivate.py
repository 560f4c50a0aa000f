"""An OpenMP region has one thread though it counts on main's number, if main's team keeps threadprivate state.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: only the calling thread's variables travel, so a worker's team would compute with the wrong ones. worker/openmp.cpp
then keeps regions to one thread, which is right for all that share out their own work. Refusing would catch those too.
"""

# Open bug: expected to fail.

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
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
