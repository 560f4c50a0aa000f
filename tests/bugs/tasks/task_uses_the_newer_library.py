"""After a new version of a library is installed beside the old, tasks use the program's, or are refused."""

from _in_tasks import lines_of, roomy_cluster
from rig import SCRATCH, must, undecided, verdict

for way in "replacing", "beside":
    (SCRATCH / way).mkdir()
    for name, albedo in ("libmodel.so.1.0", 30), ("next", 29):
        must(
            "cc",
            "-shared",
            "-fPIC",
            "-xc",
            "-",
            "-o",
            f"{way}/{name}",
            input=f"int albedo(void) {{ return {albedo}; }}",
        )
    (SCRATCH / way / "libmodel.so.1").symlink_to("libmodel.so.1.0")
JOB = """
import ctypes, os, sys, numpy as np, tarn, xarray as xr
way = sys.argv[1]
LIBRARY = os.path.abspath(f"{way}/libmodel.so.1")

def reflected(values):
    return values * ctypes.CDLL(LIBRARY).albedo()

def year():
    assert reflected(1) == 30
    days = tarn.open_dataarray("sun", chunks={"time": 1})
    try:
        print(float(tarn.save(xr.apply_ufunc(reflected, days, dask="parallelized", output_dtypes=[float]), "out", mode="w").mean()))
    except Exception:
        print("refused")

tarn.save(xr.DataArray(np.ones((4, 3)), dims=("time", "x")), "sun", mode="w")
year()
if way == "replacing":
    os.replace(f"{way}/next", f"{way}/libmodel.so.1.0")
else:
    os.replace(f"{way}/next", f"{way}/libmodel.so.1.1")
    os.remove(LIBRARY)
    os.symlink("libmodel.so.1.1", LIBRARY)
year()
"""
cluster = roomy_cluster()
control, seen = lines_of(cluster, JOB, "replacing"), lines_of(cluster, JOB, "beside")
if control[0] != "30.0" or control[1] not in ("30.0", "refused"):
    undecided(f"the control failed: {control}")
verdict(
    set(seen) <= {"30.0", "refused"},
    f"the program gets 30 throughout. Saved around a replaced file: {control}; around a turned link: {seen}",
)
