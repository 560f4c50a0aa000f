"""Each thread of a body's OpenMP team has its own variables as main left them, and leaves them to main."""

from _serial import check

check(
    r"""
#include <omp.h>

thread_local unsigned long seed;
thread_local std::vector<double> table;
thread_local std::string name;
int calls;

void set_up() {
#pragma omp parallel
  {
    seed = omp_get_thread_num() + 1;
    table.assign(1000, seed * 100);
    name.assign(seed, 'x');
  }
}

double look(Index k) {
  double total = 0;
#pragma omp parallel reduction(+ : total)
  total += table[k] * seed + name.size();
  return total;
}

double draw(Index k) {
  double total = 0;
#pragma omp parallel for schedule(static) reduction(+ : total)
  for (int n = 0; n < 7; ++n) {
    seed = (seed * 31 + k) % 1009;
    table.push_back(seed);
    total += seed + table.size();
  }
  return total;
}

double remember(Index k) {
  double total = 0;
#pragma omp parallel reduction(+ : total)
  {
    thread_local std::vector<double> history;
    history.push_back(k);
    total += history.size() + history.front();
  }
  return total;
}

std::vector<double> state() {
  std::vector<double> all(4);
#pragma omp parallel
  all[omp_get_thread_num()] = seed + 1e4 * table.back() + 1e8 * table.size();
  return all;
}

void test() {
  const auto out = fresh<double>("out", Domain(200));
  set_up();
  std::vector<double> draws;
  for (Index k = 0; k < 400; ++k) draws.push_back(draw(k % 200));
  const std::vector<double> after = state();
  set_up();
#ifdef CONTROL
  compare("a look", look(0), 3010);
#else
  tarn::forall(out.domain(), [=](Index k) { out(k) = look(k); });
  compare("looks", out.get(), look);
  tarn::forall(out.domain(), [=](Index k) { out(k) = ++calls, out(k) = look(k); });
  compare("serial looks", out.get(), look);
  for (int round = 0; round < 2; ++round) {
    tarn::forall(out.domain(), [=](Index k) { out(k) = draw(k); });
    compare("draws", out.get(), [&](Index k) { return draws[200 * round + k]; });
  }
  compare("what is left", state(), [&](Index k) { return after[k]; });
  tarn::forall(Domain(3000), [](Index k) { remember(k); });
  compare("a body's own vectors", remember(0), 4 * 3001);
#endif
}
""",
    "-fopenmp",
    may_refuse=False,
    env={"OMP_NUM_THREADS": "4", "OMP_WAIT_POLICY": "passive"},
)
