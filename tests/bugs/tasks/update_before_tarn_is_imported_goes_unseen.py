"""Tasks never use a package that was updated between the program's import of it and of tarn."""

from _in_tasks import lines_of, roomy_cluster
from rig import SCRATCH, undecided, verdict

(SCRATCH / "site-packages").mkdir()
JOB = """
import os, sys, time
sys.path.append(os.path.abspath("site-packages"))

def install(threshold, built):
    with open("site-packages/new", "w") as file:
        file.write(f"def is_wet(rain):\\n    return 1.0 * (rain >= {threshold})\\n")
    if built:
        os.utime("site-packages/new", (built, built))
    os.replace("site-packages/new", "site-packages/indices.py")

install(1, 1.70e9)
import indices
time.sleep(0.1)
install(0.25, 1.75e9 if sys.argv[1] == "keeps-times" else None)
time.sleep(0.1)

import numpy as np, tarn, xarray as xr
tarn.save(xr.DataArray([0.0, 0.5, 0.5, 2.0], dims="time"), "rain", mode="w")
wet = xr.apply_ufunc(indices.is_wet, tarn.open_dataarray("rain", chunks={"time": 1}), dask="parallelized", output_dtypes=[float])
assert float(wet.compute(scheduler="sync").sum()) == 1
try:
    print(float(tarn.save(wet, "wet", mode="w").sum()))
except Exception:
    print("refused")
"""
cluster = roomy_cluster()
control, seen = lines_of(cluster, JOB, "sets-times"), lines_of(cluster, JOB, "keeps-times")
if control not in (["1.0"], ["refused"]):
    undecided(f"the control failed: {control}")
verdict(
    seen in (["1.0"], ["refused"]),
    f"the program counts 1 wet day. Saved after an update with new times: {control}; with built times: {seen}",
)
