"""A job doesn't save its steps again in another cluster, in values that xarray read from a Zarr export of its array."""

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import tarn, xarray as xr
tarn.save(%s, "total")
try: tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w"), name="run/0")
except tarn.Error: pass
print(tarn.open("total")[0])
"""
first, second = Cluster(), Cluster()
if (said := first.python(JOB % "xr.DataArray([0])").stdout.strip()) != "1":
    undecided(f"the first run gave {said}")
must(TARN, "export", "total", "total.zarr", env=first.env)
said = must(
    "/usr/bin/python3", "-c", JOB % "xr.open_zarr('total.zarr').total.load()", env=second.env
)
verdict(said.strip() == "1", f"one step counted {said} times")
