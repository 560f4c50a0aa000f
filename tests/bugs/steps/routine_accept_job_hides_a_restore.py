"""A program that calls `accept_job` for its scratch array doesn't skip the steps that a restore undid.

With CONTROL=1 the program keeps its scratch array and doesn't call `accept_job`, and its first step throws.
"""

import os

from rig import SCRATCH, TARN, Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int count, char** words) {
  const tarn::Domain all{1000};
  const auto get = [&](const char* name) {
    return tarn::list(name).empty() ? tarn::create<long>(name, all) : tarn::open<long, 1>(name);
  };
  try {
    const auto total = get("total");
    if (count == 2) tarn::remove_intermediate("scratch");
    const auto scratch = get("scratch");
    if (count == 2) tarn::accept_job("run");
    for (int day = 1; day <= std::atoi(words[1]); ++day) {
      tarn::step(tarn::named("run/day-" + std::to_string(day)), [&] {
        tarn::forall(all, [=](tarn::Index k) { scratch(k) = 1; });
        tarn::forall(all, [=](tarn::Index k) { total(k) += scratch(k); });
      });
    }
    std::printf("%ld\n", +total(0));
  } catch (const tarn::Error&) { std::puts("refused"); }
}
"""
)
cluster = Cluster()


def job(days: int) -> str:
    return must(
        built, days, *(["keeps"] if "CONTROL" in os.environ else []), env=cluster.env
    ).strip()


job(2)
must(TARN, "backup", SCRATCH / "backups", env=cluster.env)
job(4)
must(TARN, "rm", "total", env=cluster.env)
must(TARN, "restore", SCRATCH / "backups", "total", env=cluster.env)
said = job(6)
verdict(said in ("refused", "6"), f"after six days the job gave: {said}")
