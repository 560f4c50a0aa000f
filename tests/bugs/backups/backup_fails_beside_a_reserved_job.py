"""No backup succeeds while a reserved job keeps replacing one array.

Promise: docs/operate/backups.md, a backup is "taken while it serves", and "If arrays keep being removed or replaced while
it runs, it may delay such changes by up to 3 s at a time". tests/promises.md N31, it "goes on while ... arrays are removed".
What happens: a job writes a new array each cycle, and removes the last. If it is reserved, the backup gives way, so
each pass outlasts the 3 s for which it can hold the removal back. After 20 passes it fails, and no array is saved.
Expected: the backup succeeds, as it does beside the same job in the normal class.
How often: always (2 of 2). It takes about three minutes.
Cause (read): BackupRun::take, in cli/backup/taking.cpp. A snapshot doesn't keep a removed array's blocks, and
Job::note_progress (backup/job.cpp) rests for 19 parts in 20 even while the catalog is paused for the pass.
"""

# Open bug: expected to fail.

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
