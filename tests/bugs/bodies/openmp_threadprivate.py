"""OpenMP's threadprivate variables keep their values, in a program that knows the size of its team."""

from _serial import check

check(
    r"""
#include <omp.h>

int cells;
double weight;
#pragma omp threadprivate(cells, weight)

void test() {
  compare("threads", omp_get_max_threads(), 4);
#ifndef CONTROL
  compare("members", tarn::reduce(Domain(10), tarn::sum, [](Index) {
    int members = 0;
#pragma omp parallel reduction(+ : members)
    ++members;
    return members;
  }), 40);
  tarn::forall(Domain(10), [](Index) {
#pragma omp parallel for
    for (int k = 0; k < 8; ++k) ++cells;
  });
  int all = 0;
#pragma omp parallel reduction(+ : all)
  all += cells, weight = 2;
  compare("cells", all, 80);
  compare("weights", tarn::reduce(Domain(10), tarn::sum, [](Index) {
    double total = 0;
#pragma omp parallel for reduction(+ : total)
    for (int k = 0; k < 8; ++k) total += weight;
    return total;
  }), 160);
#endif
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
