"""A replacement from the file engine drops no appended day, even after another opening."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import subprocess, sys
import numpy as np, tarn, xarray as xr

for name in "control", "tas":
    tarn.save(xr.DataArray(np.zeros((2, 3)), {"time": [0, 1]}, ("time", "x")), name, append_dim="time")
    values = xr.open_dataarray(name, engine="tarn").assign_attrs(comment="checked")
    append = f"import tarn; tarn.open({name!r}).append([[1, 2, 3]], {{'time': [2]}})"
    subprocess.run([sys.executable, "-c", append], check=True)
    if name == "tas":
        tarn.open(name).attrs
    try:
        tarn.save(values, name, mode="w")
    except tarn.Error:
        pass
    print(len(tarn.open(name)))
"""
)
if done.returncode or not done.stdout.startswith("3"):
    undecided((done.stdout + done.stderr)[-300:])
days = int(done.stdout.split()[1])
verdict(days == 3, f"after a confirmed third day and the replacement, the array has {days} days")
