"""Restoring an old array does not take its steps' names from a job that is using them for another."""

import os

from rig import TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  auto total = tarn::create<std::int64_t>(argv[1], tarn::Domain(1000));
  for (int hour = 0; hour < 8; ++hour) {
    if (hour == 3) std::cout << "at 3" << std::endl, std::cin.get();
    tarn::step(tarn::named("hour " + std::to_string(hour)), [&] { total(0) += 1; });
  }
  std::cout << std::int64_t(total(0)) << std::endl;
}""",
    "-O0",
)
cluster = Cluster()
if cluster.run(job, "monday").stdout.split()[-1] != "8":
    undecided("Monday's run failed")
must(TARN, "backup", "backups", env=cluster.env)
must(TARN, "rm", "monday", env=cluster.env)
must(TARN, "job", "forget", "--prefix", "hour ", env=cluster.env)
tuesday = cluster.start(job, "tuesday")
tuesday.stdout.readline()
restore = ["restore", "backups", "monday"]
ways = {
    "": restore,
    "as": [*restore, "--as", "old"],
    "undelete": ["undelete", "monday"],
    "none": ["ls"],
}
must(TARN, *ways[os.environ.get("CONTROL", "")], env=cluster.env)
out, err = tuesday.communicate("\n", timeout=60)
verdict(
    tuesday.returncode != 0 or out.strip() == "8",
    f"the job exited {tuesday.returncode}, and its array holds {out} of its 8 steps {err}",
)
