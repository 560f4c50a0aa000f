"""An export that xarray opens in chunks, and Python saves, does not take its named steps again."""

from _job import run_job, tarn
from _user_script import script
from rig import Cluster, undecided, verdict

cluster = Cluster()
run_job(cluster, 2)
tarn(cluster, "export", "total", "total.nc")
totals = {}
for opened in (
    "open_dataset('total.nc')",
    "open_dataset('total.nc', chunks={})",
    "open_mfdataset(['total.nc'])",
):
    tarn(cluster, "rm", "total")
    script(cluster, f"tarn.save(xr.{opened}.total, 'total'); say()")
    totals[opened] = run_job(cluster, 2)[1]
if totals["open_dataset('total.nc')"] != 2:
    undecided(str(totals))
verdict(set(totals.values()) == {2}, f"two days total {totals}")
