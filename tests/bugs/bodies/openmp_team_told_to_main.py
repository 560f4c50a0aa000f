"""An OpenMP region has one thread though its code counts on the number that main was told.

Promise: docs/guarantees.md, a body "computes what it would in a serial loop over the snapshot, or does not compile, or
fails its loop".
Cause: worker/openmp.cpp gives a team only to a body that asks for its size, or to a region that goes by its thread's
number alone.
"""

# Open bug: expected to fail.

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
