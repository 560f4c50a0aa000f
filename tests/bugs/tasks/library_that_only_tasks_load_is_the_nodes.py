"""A library that only tasks load is the program's, with those that it is linked to, or the computation fails."""

from _two_machines import PYTHON, run_with_own_folder
from rig import SCRATCH, Cluster, must, undecided, verdict

for folder, rate in ("local", 98), ("own", 65):
    (SCRATCH / folder).mkdir()
    must(
        "cc",
        "-shared",
        "-fPIC",
        "-xc",
        "-",
        "-o",
        f"{folder}/libphysics.so",
        input=f"int rate(void) {{ return {rate}; }}",
    )
must(
    *(
        "cc",
        "-shared",
        "-fPIC",
        "-xc",
        "-",
        "-o",
        "wrapper.so",
        "-Llocal",
        "-lphysics",
        f"-Wl,-rpath,{SCRATCH}/local",
    ),
    input="int rate(void); int cooling(void) { return rate(); }",
)
(SCRATCH / "job.py").write_text(
    """
import ctypes, os, sys, numpy as np, tarn, xarray as xr
WRAPPER = os.path.abspath("wrapper.so")

def cooled(heights):
    return heights * ctypes.CDLL(WRAPPER).cooling()

if sys.argv[1] == "tried-first":
    cooled(1)
tarn.save(xr.DataArray(np.ones((4, 3)), dims=("y", "x")), "height", mode="w")
rows = tarn.open_dataarray("height", chunks={"y": 1})
try:
    print(float(tarn.save(xr.apply_ufunc(cooled, rows, dask="parallelized", output_dtypes=[float]), "out", mode="w").max()))
except Exception:
    print("refused")
assert cooled(1) == 65
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "1G")
control, seen = (
    run_with_own_folder(cluster, SCRATCH / "own", SCRATCH / "local", PYTHON, "job.py", way)
    for way in ("tried-first", "untried")
)
if control not in (["65.0"], ["refused"]):
    undecided(f"the control failed: {control}")
verdict(
    seen in (["65.0"], ["refused"]),
    f"the program gets 65. Saved after a trial in the program: {control}; with none: {seen}",
)
