"""On a shared cluster, Dask tasks can read a Zarr store in a folder that workers may read."""

from _shared_cluster import Shared
from rig import BIN, SCRATCH, undecided, verdict

(HOME := SCRATCH / "home").mkdir()
(DATA := SCRATCH / "data").mkdir()
(HOME / "job.py").write_text(
    f"""
import numpy as np, xarray as xr, tarn
xr.Dataset({{'tas': (('time', 'x'), np.ones((8, 10)))}}).chunk({{'time': 4}}).to_zarr('{DATA}/a.zarr', mode='w')
try: print(float(xr.open_zarr('{DATA}/a.zarr').tas.sum().compute(scheduler=tarn.scheduler)))
except PermissionError as error: print(error)
"""
)


def total(*allowed: object) -> str:
    cluster = Shared(3, "--allow-read", *allowed)
    done = cluster.run(
        "/usr/bin/python3",
        HOME / "job.py",
        env=cluster.user("ann") | {"PYTHONPATH": f"{BIN}/../lib/python"},
    )
    return done.stdout.strip() or undecided(done.stderr[-300:])


if (control := total(DATA, HOME)) != "80.0":
    undecided(control)
verdict(
    (seen := total(DATA)) == "80.0",
    f"the sum of a readable store is 80, and the computation gave: {seen}",
)
