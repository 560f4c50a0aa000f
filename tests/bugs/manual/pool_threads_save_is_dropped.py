"""A step_async made on an OpenMP thread is silently dropped when the program ends, and the exit code is 0.

Promise: docs/program/steps.md, "Overlapping the saves": the save goes on, and if one failed and "the program ends instead, it
prints the error and exits with code 1". So a program that exits with 0 has saved all its steps.
What happens: `#pragma omp parallel` runs one ensemble member on each thread, each in a step_async, and main returns. The main
thread's save is awaited. Those of the pool's threads, which never end, are cut off: nothing is printed, and the members are zeros.
Expected: all are saved, as they are with std::thread and join (the control), or the program says so and exits with 1.
How often: every time.
Cause: src/caller/library/steps.cpp waits for saves only in the destructor of a thread_local, so only for threads that end and for
the one that calls exit(). The atexit handler in runtime.cpp knows nothing of the others.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

exe = program(
    r"""
#include <cstdio>
#include <string>
#include <thread>
#include <omp.h>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int, char** words) {
  const std::string name = words[1], mode = words[2];
  if (mode == "show") return std::printf("%d", tarn::open<double, 1>(name)(5) >= 1), 0;
  const auto a = tarn::create<double>(name, tarn::Domain{4'000'000});
  const auto member = [=] {
    tarn::step_async([&] { tarn::forall(a.domain(), [=](Index k) { a(k) = 1 + tarn::Random(1, k).uniform(); }); });
  };
  if (mode == "joined") return std::thread(member).join(), 0;
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) member();
}
""",
    "-fopenmp",
)
cluster = Cluster(3, "--threads", 1, "--memory", "1G")


def trial(name: str, mode: str) -> tuple[int, bool]:
    code = cluster.run(exe, name, mode).returncode
    return code, cluster.run(exe, name, "show").stdout == "1"


if (control := trial("control", "joined")) != (0, True):
    undecided(f"the control gave {control}")
trials = [trial(f"member-{k}", "pool") for k in range(3)]
verdict(
    all(saved or code != 0 for code, saved in trials),
    f"three runs gave (exit code, saved): {trials}",
)
