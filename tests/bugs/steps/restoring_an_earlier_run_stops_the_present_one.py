"""Restoring an earlier run's archived array leaves the present run its steps."""

import os

from _user_script import script
from rig import TARN, Cluster, must, program, verdict

JOB = program(
    """
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  auto a = tarn::open<long, 1>(words[1]);
  for (int day = 0; day < std::stoi(words[2]); ++day) {
    try {
      std::printf("%s ", tarn::step(tarn::named(words[1] + ("/" + std::to_string(day))), [&] { a(0) += 1; }) ? "ran" : "skipped");
    } catch (const tarn::Error&) { std::printf("refused "); }
  }
  std::printf("%ld", long(a(0)));
}
"""
)
cluster, CONTROL = Cluster(), "CONTROL" in os.environ


def job(name: str, days: int) -> str:
    return must(JOB, name, days, env=cluster.env)


def python(text: str):
    return script(
        cluster,
        "zeros = xr.DataArray(np.zeros(4, 'i8'), dims='x')\nold = tarn.open_dataarray\nsay()\n"
        + text,
    )


python("tarn.save(zeros, 'state')")
job("state", 2)
python("tarn.rename('state', 'run1')")
must(TARN, "backup", "backups", env=cluster.env)
python("tarn.remove('run1'); tarn.forget_job('state'); tarn.save(zeros, 'state')")
job("state", 3)
if not CONTROL:
    print(must(TARN, "restore", "backups", "run1", env=cluster.env))
    python("tarn.accept_job('state')")  # It covers no restore.
    if (seen := job("state", 4)) != "refused " * 4 + "3":
        verdict(False, f"before it was accepted, the present run gave {seen}")
    must(TARN, "job", "accept", "state", env=cluster.env)
seen = job("state", 4)
verdict(seen == "skipped skipped skipped ran 4", f"the present run resumed with: {seen}")
