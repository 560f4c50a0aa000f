"""One full disk of three doesn't change the result of a task that uses its temporary folder."""

from _full_disk import cluster_with_small_disk, keep_full

from rig import undecided, verdict

SOURCE = """
import os, numpy as np, tarn, xarray as xr
def total(row):
    path = os.path.join(os.environ["TMPDIR"], f"row-{os.getpid()}")
    row.tofile(path)
    values = np.fromfile(path)
    os.remove(path)
    return values.sum()
rain = tarn.open_dataarray("rain", chunks={"time": 1})
sums = xr.apply_ufunc(total, rain, input_core_dims=[["x"]], vectorize=True, dask="parallelized", output_dtypes=[float])
print(int((tarn.save(sums, NAME).values != 100).sum()), "of 30 saved sums are wrong")
"""
GOOD = "0 of 30 saved sums are wrong"

cluster = cluster_with_small_disk("1G")
cluster.python(
    "import tarn\ntarn.create('rain', (30, 100), dims=('time', 'x'), block=(1, 100))[...] = 1"
)


def save(name: str) -> str:
    done = cluster.python(SOURCE.replace("NAME", repr(name)), limit=60)
    return done.stdout.strip() or done.stderr[-250:]


if (said := save("before")) != GOOD:
    undecided(f"with room on all disks: {said}")
keep_full(cluster)
said = save("after")
verdict(said == GOOD, f"with one full disk: {said}")
