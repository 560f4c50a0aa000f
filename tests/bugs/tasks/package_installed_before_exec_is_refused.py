"""A job script may install a package and then start Python with `exec`."""

from _in_tasks import PYTHON, roomy_cluster
from rig import SCRATCH, undecided, verdict

(SCRATCH / "site-packages").mkdir()
(SCRATCH / "units.py.in").write_text("def to_celsius(values):\n    return values - 273\n")
(SCRATCH / "job.py").write_text(
    """
import os, sys
sys.path.append(os.path.abspath("site-packages"))
import lab_units, numpy as np, tarn, xarray as xr

tarn.save(xr.DataArray(np.full((4, 3), 280.0), dims=("time", "x")), "tas", mode="w")
days = tarn.open_dataarray("tas", chunks={"time": 1})
try:
    print(float(xr.apply_ufunc(lab_units.to_celsius, days, dask="parallelized", output_dtypes=[float]).mean()))
except Exception as error:
    print(error)
"""
)
cluster = roomy_cluster()
install = "sleep 0.3; cp units.py.in site-packages/lab_units.py; sleep 1"
control, first, again = (
    cluster.run("sh", "-c", f"{install}; {start}").stdout.strip()
    for start in (f"{PYTHON} job.py; true", *[f"exec {PYTHON} job.py"] * 2)
)
if control != "7.0":
    undecided(f"the control failed: {control}")
verdict(
    first == again == "7.0",
    f"without exec the mean is 7.0. With it, {2 - [first, again].count('7.0')} of 2 runs fail: {again}",
)
