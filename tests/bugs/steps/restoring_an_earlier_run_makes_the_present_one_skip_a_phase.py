"""Restoring an earlier run makes the present one skip none of the steps that it has yet to reach."""

import os

from rig import TARN, Cluster, must, program, verdict

JOB = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  const std::string p = words[1];
  auto state = tarn::create<long>(p + "state", tarn::Domain{8}), total = tarn::create<long>(p + "total", tarn::Domain{8});
  for (int k = 0; k < 4; ++k) {
    tarn::step(tarn::named("spin-" + std::to_string(k)), [&] { state(0) += 1; });
    if (k == 1) std::puts("half way"), std::fflush(stdout), std::getchar();
  }
  for (int k = 0; k < 4; ++k) tarn::step(tarn::named("sum-" + std::to_string(k)), [&] { total(0) += state(0); });
  std::printf("%ld\n", +total(0));
} catch (const tarn::Error& error) { std::puts(error.what()); }
""",
    "-O0",
)
cluster = Cluster()
must(JOB, "run1/", env=cluster.env, input="\n")
must(TARN, "backup", "backups", env=cluster.env)
must(TARN, "rm", "run1/state", "run1/total", env=cluster.env)
must(TARN, "job", "forget", "--prefix", "spin-", "sum-", env=cluster.env)
second = cluster.start(JOB, "run2/")
second.stdout.readline()
if "CONTROL" not in os.environ:
    must(TARN, "restore", "backups", "run1/", env=cluster.env)
total = second.communicate("\n", timeout=60)[0].strip()
verdict(total == "16" or "tarn job forget" in total, f"the second run's total is {total}, for 16")
