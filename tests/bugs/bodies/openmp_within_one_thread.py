"""A region within another has the team that it has in main. Its loop is serial only if both have one."""

from _serial import build
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <omp.h>
#include <future>
#include <numeric>

// Each gives the size of its team, which it never asks for.
long with_clause() {
  long part[8] = {};
#pragma omp parallel num_threads(4)
  part[omp_get_thread_num()] = 1;
  return std::accumulate(part, part + 8, 0L);
}
long without_clause() {
  long part[8] = {};
#pragma omp parallel
  part[omp_get_thread_num()] = 1;
  return std::accumulate(part, part + 8, 0L);
}
long within(bool has_team, auto inner) {
  long total = 0;
#pragma omp parallel for if (has_team) reduction(+ : total)
  for (int n = 0; n < 6; ++n) total += inner();
  return total / 6;
}

long size_of(int shape, const tarn::Array<long, 1>& ones) {
  const auto reading = [&] {
    long total = 0;
#pragma omp parallel num_threads(4) reduction(+ : total)
    total += ones(omp_get_thread_num());
    return total;
  };
  switch (shape) {
    case 0: return within(false, with_clause);
    case 1: return within(false, without_clause);
    case 2: return within(true, with_clause);
    case 3: return within(true, without_clause);
    case 4: return within(true, [] { return within(true, without_clause); });
    case 5: return within(false, reading);
    case 8: return std::async(std::launch::async, [] { return within(true, without_clause); }).get();
    case 9: return without_clause() + 10 * with_clause() + 100L * omp_get_thread_limit();
#ifdef SETS
    case 6: return within(true, [] { return omp_set_num_threads(2), without_clause(); });
    case 7: return omp_set_max_active_levels(2), within(true, with_clause);
#endif
  }
  return 0;
}

void test() {
  const int shape = std::atoi(std::getenv("SHAPE"));
  const auto ones = fresh<long>("ones", Domain(4));
  ones.put(std::vector(4, 1L));
  const long total = tarn::reduce(Domain(4), tarn::sum, [=](Index) { return size_of(shape, ones); });
  compare("the team", total, 4 * size_of(shape, ones));
}
"""
for name, *flags in (["plain"], ["sets", "-DSETS"]):
    if (built := build(name, SOURCE, "-fopenmp", *flags)).returncode:
        undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
faults = []
for name, threads, limit, same, serial in (
    ("plain", "3", None, "0123458", ""),
    ("plain", "3,2", None, "0158", "234"),
    ("plain", "3,1", None, "0134", "2"),
    ("plain", "1,3", None, "8", ""),
    ("plain", "3,1,2", None, "13", "4"),
    ("sets", "3", None, "01236", "7"),
    ("sets", "3,1", None, "3", "6"),
    ("plain", "3", "1", "9", ""),
    ("plain", "3", "2", "09", ""),
):
    for shape in same + serial:
        env = {"SHAPE": shape, "OMP_NUM_THREADS": threads, "OMP_WAIT_POLICY": "passive"}
        done = cluster.run(f"./{name}", env=env | ({"OMP_THREAD_LIMIT": limit} if limit else {}))
        if "same the team" not in done.stdout or (
            shape in "012345" and shape in same and "serially" in done.stderr
        ):
            faults.append(f"{name} {threads} shape {shape}: {done.stdout + done.stderr}")
verdict(not faults, "; ".join(faults) or "all as in main, or refused")
