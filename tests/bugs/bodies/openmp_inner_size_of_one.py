"""With OMP_NUM_THREADS=3,1 an inner region has one thread in main too, so a body may nest regions."""

from _serial import check

check(
    r"""
#include <omp.h>
long inner() {
  long total = 0;
#pragma omp parallel for reduction(+ : total)
  for (int n = 0; n < 10; ++n) total += n;
  return total;
}
long outer(Index) {
  long total = 0;
#pragma omp parallel for reduction(+ : total)
  for (int n = 0; n < 6; ++n) total += inner();
  return total;
}
void test() {
#ifdef CONTROL
  omp_set_max_active_levels(1);
#endif
  const long wanted = outer(0);
  compare("nested regions", tarn::reduce(Domain(4), tarn::sum, [](Index k) { return outer(k); }), 4 * wanted);
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "3,1", "OMP_WAIT_POLICY": "passive"},
)
