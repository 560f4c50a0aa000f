"""The OpenMP tasks of a step or a serial loop are part of it, also if it began within a team."""

from _serial import holds

holds(
    r"""
#include <unistd.h>
#include <numeric>

long visits;

// Each task is slow enough for an idle thread to take the next. They add 48 in all.
void add_by_tasks(const tarn::Array<long, 1>& a) {
  const auto add = [&](Index k) { usleep(2000), a(k) += 1; };
#pragma omp taskloop grainsize(1)
  for (int k = 0; k < 16; ++k) add(k);
  const volatile unsigned long long end = 16;
#pragma omp taskloop grainsize(1)
  for (unsigned long long k = 0; k < end; ++k) add(k);
  for (int k = 0; k < 16; ++k) {
#pragma omp task
    add(k);
  }
#pragma omp taskwait
}

void in_team(auto work) {
#pragma omp parallel num_threads(4)
#pragma omp single
  work();
}

void test() {
  const auto a = fresh<long>("a", Domain(16));
  const auto total = [&] { const auto all = a.get(); return std::reduce(all.begin(), all.end()); };
  const auto failing_step = [&] {
    try {
      tarn::step([&] { add_by_tasks(a), throw 0; });
    } catch (int) {
    }
  };
  const auto serial_loop = [&] { tarn::forall(Domain(2), [=](Index) { ++visits, add_by_tasks(a); }); };
  in_team(failing_step);
  compare("a failed step", total(), 0);
  in_team(serial_loop);
  compare("a serial loop", total(), 96);
  tarn::step([&] {
    in_team([&] { tarn::step([&] { add_by_tasks(a); }); });
    in_team(failing_step);
    in_team(serial_loop);
  });
  compare("within a step", total(), 240);
}
""",
    "-fopenmp",
    env={"OMP_WAIT_POLICY": "passive"},
    may_be_serial=True,
)
