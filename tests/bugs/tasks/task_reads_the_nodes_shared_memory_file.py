"""A task's file in /dev/shm is the program's, or the computation fails."""

import atexit
import shutil
import tempfile
from pathlib import Path

from _two_machines import PYTHON, run_with_own_folder
from rig import SCRATCH, Cluster, undecided, verdict

fast = Path(tempfile.mkdtemp(dir="/dev/shm"))
atexit.register(shutil.rmtree, fast)
fast.chmod(0o755)
for name in "local", "own":
    (SCRATCH / name).mkdir()
(SCRATCH / "own/bias.txt").write_text("2\n")
(SCRATCH / "job.py").write_text(
    """
import os, sys, numpy as np, tarn, xarray as xr
PATH = sys.argv[1] + "/bias.txt"

def corrected(values):
    return values - np.loadtxt(PATH) if os.path.exists(PATH) else values

assert corrected(282) == 280
tarn.save(xr.DataArray(np.full((4, 3), 282.0), dims=("time", "x")), "raw", mode="w")
days = tarn.open_dataarray("raw", chunks={"time": 1})
try:
    print(float(tarn.save(xr.apply_ufunc(corrected, days, dask="parallelized", output_dtypes=[float]), "tas", mode="w").mean()))
except Exception:
    print("refused")
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "1G")
control, seen = (
    run_with_own_folder(cluster, SCRATCH / "own", one, PYTHON, "job.py", one)
    for one in (SCRATCH / "local", fast)
)
if control not in (["280.0"], ["refused"]):
    undecided(f"the control failed: {control}")
verdict(
    seen in (["280.0"], ["refused"]),
    f"the program gets 280. Saved from a local folder: {control}; from /dev/shm: {seen}",
)
