"""A program that exits with 0 has saved the steps of its OpenMP threads."""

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
