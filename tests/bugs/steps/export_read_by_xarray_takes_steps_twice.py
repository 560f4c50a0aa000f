"""Named steps are not saved again in an array that xarray read from an export, and Python saved."""

# Open bug: expected to fail.

from _job import run_job, tarn
from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
run_job(cluster, 2)
tarn(cluster, "export", "total", "total.nc")
tarn(cluster, "rm", "total")
script(cluster, "tarn.save(xr.open_dataset('total.nc').total, 'total'); say()")
ran, total, _ = run_job(cluster, 2)
verdict(total == 2, f"{ran} steps ran again, and two days total {total}")
