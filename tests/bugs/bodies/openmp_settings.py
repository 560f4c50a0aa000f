"""A body, and a thread that it starts, read and change OpenMP's settings as in a plain loop."""

from _serial import build, starting
from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "nest.f90").write_text(
    """
subroutine nest_in_fortran() bind(c)
  use omp_lib
  call omp_set_max_active_levels(2_8)
end subroutine
"""
)
SOURCE = r"""
#include <omp.h>
#include <future>

extern "C" void nest_in_fortran();

long team() {
  long members = 0;
#pragma omp parallel reduction(+ : members)
  ++members;
  return members;
}
// Only one thread starts an inner team, so a limit gives the same sizes in every run.
long nested_teams() {
  long inner = 0;
#pragma omp parallel
#pragma omp master
  inner = 10 * omp_get_num_threads() + team();
  return inner;
}
long settings() {
  omp_sched_t kind;
  int chunk;
  omp_get_schedule(&kind, &chunk);
  return (((chunk * 10L + (kind & 7)) * 10 + omp_get_dynamic()) * 10 + omp_get_max_threads()) * 1000 + omp_get_max_active_levels();
}
long on_a_thread(auto work) { return std::async(std::launch::async, work).get(); }
void both(const char* what, auto body) { compare(what, tarn::collect(Domain(40), body), body); }

void keep_them() {
  both("a thread's levels", [](Index) { return on_a_thread([] { return omp_set_max_active_levels(2), nested_teams(); }); });
  both("omp_set_nested", [](Index) { return on_a_thread([] { return omp_set_nested(1), nested_teams(); }); });
  both("Fortran", [](Index) { return on_a_thread([] { return nest_in_fortran(), nested_teams(); }); });
  omp_set_dynamic(1);
  both("a thread's settings", [](Index) { return on_a_thread(settings); });
  both("a body's settings", [](Index) { return settings(); });
  omp_set_dynamic(0);
  both("no levels", [](Index) {
    const int levels = omp_get_max_active_levels();
    omp_set_max_active_levels(0);
    const long members = team();
    omp_set_max_active_levels(levels);
    return 10 * members + team();
  });
  const auto ones = fresh<long>("ones", Domain(400).distributed(tarn::Distribution::block_cyclic, {1}));
  ones.put(std::vector(400, 1L));
  both("changed during a read", [=](Index k) {
    const int found = omp_get_max_threads();
    omp_set_num_threads(5 + k);
    const long seen = ones(k * k * 7 % 400) * omp_get_max_threads();
    omp_set_num_threads(found);
    return 100 * seen + found;
  });
}

void leave_them() {
  const auto got = tarn::collect(Domain(400), [](Index k) {
    if (k == 7) omp_set_num_threads(2), omp_set_schedule(omp_sched_guided, 4);
    return omp_get_max_threads();
  });
  compare("later iterations", got, [](Index k) { return k < 7 ? 3 : 2; });
  compare("main's team", team(), 2);
  compare("main's settings", settings(), 4302001);
}

void test() { std::getenv("LEAVE") ? leave_them() : keep_them(); }
"""
if (built := build("subject", SOURCE, "-fopenmp", "nest.f90")).returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
faults = []
for more, count in (({}, 7), ({"OMP_THREAD_LIMIT": "4"}, 7), ({"LEAVE": "1"}, 3)):
    env = {"OMP_NUM_THREADS": "3", "OMP_SCHEDULE": "static,7", "OMP_WAIT_POLICY": "passive"}
    done = cluster.run("./subject", env=env | more)
    is_serial = "serially" in done.stderr
    if len(starting(done.stdout, "same")) != count or is_serial != ("LEAVE" in more):
        faults.append(f"{more}: {done.stdout + done.stderr}")
verdict(not faults, "; ".join(faults) or "all as in a plain loop")
