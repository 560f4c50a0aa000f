"""An OpenMP region in a body has the team that its code asks for, or that main was told of."""

from _serial import check
from rig import SCRATCH

(SCRATCH / "column.f90").write_text(
    """
integer(c_int) function shares_done() bind(c)
  use iso_c_binding
  use omp_lib
  integer :: done(64), threads
  threads = omp_get_max_threads()
  done = 0
  !$omp parallel
  done(omp_get_thread_num() + 1) = 1
  !$omp end parallel
  shares_done = sum(done(1:threads))
end function
"""
)

check(
    r"""
#include <omp.h>

extern "C" int shares_done();
int told;

double by_clause(Index) {
  int members = 0;
#pragma omp parallel num_threads(3) reduction(+ : members)
  ++members;
  return members;
}

double by_call(Index) {
  int members = 0;
  omp_set_num_threads(2);
#pragma omp parallel reduction(+ : members)
  ++members;
  omp_set_num_threads(4);
  return members;
}

double by_mains_count(Index column) {
  std::vector<double> part(told);
#pragma omp parallel
  for (int k = omp_get_thread_num(); k < 48; k += told) part[omp_get_thread_num()] += column + k;
  double total = 0;
  for (const double one : part) total += one;
  return total;
}

double in_fortran(Index) { return shares_done(); }

template <double (*kColumn)(Index)>
void check(const char* what) {
  const auto out = fresh<double>("out", Domain(30).distributed(tarn::Distribution::block_cyclic, {4}));
  tarn::forall(out.domain(), [=](Index k) { out(k) = kColumn(k), out(k) += out(29 - k); });
  compare(what, out.get(), kColumn);
}

void test() {
  told = omp_get_max_threads();
#ifndef CONTROL
  check<by_clause>("num_threads");
  check<by_call>("omp_set_num_threads");
  check<by_mains_count>("main's count");
  check<in_fortran>("Fortran");
#endif
  // A region that shares its work out by itself keeps the body's thread, and so may use arrays.
  const auto ones = fresh<double>("ones", Domain(8));
  ones.put(std::vector(8, 1.0));
  compare("arrays in a region", tarn::reduce(Domain(10), tarn::sum, [=](Index) {
    double total = 0;
#pragma omp parallel for reduction(+ : total)
    for (int k = 0; k < 8; ++k) total += ones(k);
    return total;
  }), 80);
}
""",
    "-fopenmp",
    "column.f90",
    may_refuse=False,
    threads=2,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
