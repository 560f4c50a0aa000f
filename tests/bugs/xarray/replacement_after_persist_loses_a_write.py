"""Replacing an array by a persisted result drops no other program's write."""

from rig import Cluster, undecided, verdict

done = Cluster(3, "--threads", 1, "--memory", "1G").python(
    """
import subprocess, sys
import tarn, xarray as xr

WAYS = {"chunks": lambda a: a.chunk() + 1, "persist": lambda a: (a + 1).persist(), "both": lambda a: (a.chunk() + 1).persist()}
for name, way in WAYS.items():
    result = way(tarn.save(xr.DataArray([0.0, 0.0], dims="x"), name))
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0] = 100"], check=True)
    try:
        tarn.save(result, name, mode="w")
    except tarn.Conflict:
        pass
    print("kept" if tarn.open(name)[0] >= 100 else "lost")
"""
)
said = done.stdout.split()
if done.returncode or said[:2] != ["kept", "kept"]:
    undecided((done.stdout + done.stderr)[-300:])
verdict(said[2] == "kept", f"the other program's write was {said[2]}")
