"""A task that reads a closed file with `linecache` fails its computation."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "1G")
header = cluster.dir / "rain.hdr"
header.write_text("ncols 3\nnrows 4\nNODATA_value -9999\n")
(SCRATCH / "job.py").write_text(
    f"""
import linecache, numpy as np, tarn, xarray as xr

def by_open():
    return open("{header}").read().splitlines()[2]
def by_linecache():
    return linecache.getline("{header}", 3)

def masked(values, third_line):
    words = third_line().split()  # This line of a header is optional.
    return np.where(values == float(words[1]), np.nan, values) if words else values

rain = np.ones((4, 3))
rain[:, 0] = -9999
tarn.save(xr.DataArray(rain, dims=("time", "x")), "rain")
for way in by_open, by_linecache:
    days = tarn.open_dataarray("rain", chunks={{"time": 1}})
    clean = xr.apply_ufunc(masked, days, kwargs={{"third_line": way}}, dask="parallelized", output_dtypes=[float])
    assert float(clean.compute(scheduler="sync").mean()) == 1
    try:
        print(float(tarn.save(clean, way.__name__).mean()))
    except Exception:
        print("refused")
"""
)
done = cluster.run(os.environ.get("PYTHON", "/usr/bin/python3"), "job.py")
seen = done.stdout.split()
if len(seen) != 2 or seen[0] not in ("1.0", "refused"):
    undecided(f"the control failed: {seen} {done.stderr[-300:]}")
verdict(
    seen[1] in ("1.0", "refused"),
    f"the mean is 1.0 in the program. Saved with open: {seen[0]}; with linecache: {seen[1]}",
)
