"""When a job's arrays still exist, `tarn restore --job` gives advice that works."""

from rig import SCRATCH, Cluster, undecided, verdict

cluster = Cluster()
made = cluster.python(
    """
import tarn, xarray as xr
tarn.step(lambda: tarn.save(xr.DataArray([1.0, 2.0], dims="x"), "run/state"), name="run/day-0")
"""
)
if made.returncode or cluster.tarn("backup", SCRATCH / "backups").returncode:
    undecided(f"the set-up failed: {made.stderr[-300:]}")
first = cluster.tarn("restore", SCRATCH / "backups", "--job", "run")
if "--as" not in first.stderr:
    verdict(True, first.stdout + first.stderr)
second = cluster.tarn(
    "restore", SCRATCH / "backups", "run/state", "--job", "run", "--as", "run/old"
)
verdict(
    second.returncode == 0 or "remove" in first.stderr.lower(),
    f"{first.stderr} Then: {second.stdout}{second.stderr}",
)
