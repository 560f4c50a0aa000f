"""A backup succeeds while a job of any class keeps replacing an array."""

import time

from rig import Cluster, program, undecided, verdict

JOB = program(
    """
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const auto all = tarn::Domain{1 << 24}.distributed(tarn::Distribution::block, {256});
  const auto name = [&](long cycle) { return words[1] + std::to_string(cycle); };
  for (long cycle = 0;; ++cycle) {
    auto forecast = tarn::create<float>(name(cycle), all);
    tarn::forall(all, [=](tarn::Index i) { forecast(i) = cycle + i / 256; });
    if (cycle > 0) tarn::remove_now(name(cycle - 1));
  }
}
"""
)
cluster = Cluster(3, "--memory", "1G")
for kind in "normal", "reserved":
    job = cluster.start(JOB, kind, env={"TARN_CLASS": kind})
    time.sleep(4)
    done = cluster.tarn("backup", "backups", limit=400)
    if job.poll() is not None:
        undecided(f"the job ended: {job.communicate()[1][-300:]}")
    job.kill()
    if kind == "normal" and done.returncode:
        undecided(f"the control failed: {done.stderr[-300:]}")
    cluster.python("import tarn\nfor name in tarn.names(): tarn.remove(name, now=True)")
verdict(done.returncode == 0, (done.stderr or done.stdout).splitlines()[-1])
