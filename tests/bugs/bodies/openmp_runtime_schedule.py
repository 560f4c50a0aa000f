"""A body's schedule(runtime) is the one that main has set."""

from _serial import check

check(
    r"""
#include <omp.h>

double owners(Index) {
  double total = 0;
#ifdef CONTROL
#pragma omp parallel for schedule(static, 3) reduction(+ : total) num_threads(4)
#else
#pragma omp parallel for schedule(runtime) reduction(+ : total) num_threads(4)
#endif
  for (int level = 0; level < 24; ++level) total += level * omp_get_thread_num();
  return total;
}

void test() {
  omp_set_schedule(omp_sched_static, 3);
  compare("owners", tarn::collect(Domain(30), [](Index k) { return owners(k); }), owners);
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_WAIT_POLICY": "passive"},
)
