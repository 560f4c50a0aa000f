"""Combined OpenMP constructs get the team that `omp parallel` would."""

from _serial import check

check(
    r"""
#include <omp.h>
#include <algorithm>
int team_of_dynamic_loop() {
  int size = omp_get_max_threads();
#ifdef CONTROL
#pragma omp parallel for schedule(static)
#else
#pragma omp parallel for schedule(dynamic)
#endif
  for (int j = 0; j < 8; ++j) if (j == 0) size = omp_get_num_threads();
  return size;
}
int team_of_sections() {
  int size = 0;
  omp_set_num_threads(4);
#ifdef CONTROL
#pragma omp parallel
#pragma omp single
#else
#pragma omp parallel sections
#endif
  { size = omp_get_num_threads(); }
  return size;
}
void test() {
  compare("schedule(dynamic)", tarn::reduce(Domain(6), tarn::min, [](Index) { return team_of_dynamic_loop(); }), 4);
  compare("sections", tarn::reduce(Domain(6), tarn::min, [](Index) { return team_of_sections(); }), 4);
  const auto out = fresh<double>("out", Domain(60));
  tarn::forall(Domain(6), [=](Index k) {
#pragma omp parallel for schedule(guided, 2)
    for (int j = 0; j < 10; ++j) out(10 * k + j) += j;
  });
  compare("arrays", out.get(), [](Index k) { return k % 10; });
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4"},
)
