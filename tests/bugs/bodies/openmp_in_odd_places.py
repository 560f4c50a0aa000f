"""OpenMP in a body is as in a plain loop: in a static's initialiser, nested, and on a body's own thread."""

from _serial import check

check(
    r"""
#include <omp.h>
#include <future>
thread_local long own;
long in_team(auto work) {
  long total = 0;
#pragma omp parallel reduction(+ : total)
  total += work();
  return total;
}
long once(auto body) {
#ifdef CONTROL
  return body(0);
#else
  return tarn::reduce(Domain(1), tarn::sum, body);
#endif
}
void test() {
  const auto one = [] { return 1L; };
  in_team(one);
  once([](Index) { static const long made = in_team([] { return omp_get_thread_num() > 0 ? ++own : 0; }); return made; });
  compare("what an initialiser left in the team", in_team([] { return own; }), 4);
  compare("the team of a body's thread", once([=](Index) { return std::async(std::launch::async, [=] { return in_team(one); }).get(); }), 5);
  omp_set_max_active_levels(2);
  compare("nested teams", once([=](Index) { return in_team([=] { return in_team(one); }); }), 25);
  omp_set_max_active_levels(1);
  compare("a nested region", once([=](Index) { return in_team([=] { return in_team(one); }); }), 5);
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "5", "OMP_WAIT_POLICY": "passive"},
)
