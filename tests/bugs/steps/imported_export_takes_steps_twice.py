"""Named steps are not saved again in an array that was exported, removed and imported.

A job that starts its next run from a restart file makes the same calls, and must take them all.
"""

# Open bug: expected to fail.

from _job import run_job, tarn
from rig import Cluster, verdict

cluster = Cluster()
run_job(cluster, 2)
tarn(cluster, "export", "total", "total.nc")
tarn(cluster, "rm", "total")
tarn(cluster, "import", "total.nc", "--var", "total", "--as", "total")
ran, total, _ = run_job(cluster, 2)
verdict(total == 2, f"{ran} steps ran again, and two days total {total}")
