"""An OpenMP task may use arrays, also if it runs at the barrier that ends its region."""

from _serial import check

check(
    r"""
#include <omp.h>
void test() {
  std::printf("%d threads\n", omp_get_max_threads());
  const auto in = fresh<double>("in", Domain(480)), out = fresh<double>("out", Domain(480));
  tarn::forall(in.domain(), [=](Index k) { in(k) = k + 1; });
  tarn::forall(Domain(60), [=](Index k) {
#pragma omp parallel
#pragma omp single nowait
    for (int j = 0; j < 8; ++j) {
#ifndef CONTROL
#pragma omp task
#endif
      out(8 * k + j) = 2 * in(8 * k + j);
    }
  });
  compare("tasks", out.get(), [](Index k) { return 2.0 * k + 2; });
  compare("a task reduction", tarn::reduce(Domain(10), tarn::sum, [=](Index) {
    double total = 0;
#pragma omp parallel reduction(task, + : total)
#pragma omp task in_reduction(+ : total)
    total += in(1);
    return total;
  }), 80);
}
""",
    "-fopenmp",
    may_refuse=False,
    threads=2,
    env={"OMP_NUM_THREADS": "4"},
)
