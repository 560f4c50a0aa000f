"""Once a formula's term is replaced, no other array shows or exports its old values."""

from rig import TARN, Cluster, undecided, verdict

done = Cluster().python(
    f"""
import subprocess, sys
import numpy as np, tarn, xarray as xr

levels = ("lev", [0.1, 0.9], dict(formula_terms="sigma: lev ps: ps"))
model = tarn.save(xr.Dataset(dict(ta=(("lev", "x"), np.ones((2, 2))), ps=("x", [1000.0, 1000.0])), dict(lev=levels)), "model/")
tarn.save(model.ps + 13, "model/ps", mode="w")
print(float(tarn.open_dataset("model/").ps[0]))
refused = subprocess.run([{str(TARN)!r}, "export", "model/ta", "ta.nc"], stdout=sys.stderr).returncode
for one in tarn.open_dataset("model/ta"), {{}} if refused else xr.load_dataset("ta.nc"):
    print(float(one["ps"][0]) if "ps" in one else "none")
"""
)
said = done.stdout.split()
if done.returncode or said[0] != "1013.0":
    undecided((done.stdout + done.stderr)[-300:])
verdict(
    "1000.0" not in said,
    f"ps was replaced by 1013, and is {said[1]} beside the opened ta and {said[2]} in its export",
)
