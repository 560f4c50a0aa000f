"""The witness accepts an anomaly of a transposed array, whose sums depend on its order in memory."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import dask, numpy as np, tarn, xarray as xr
values = (280 + np.random.default_rng(0).normal(size=(4000, 8, 8))).astype("f4")
tarn.save(xr.DataArray(values, dims=("time", "y", "x")), "tas")
tas = tarn.open_dataarray("tas", chunks={"time": -1, "y": 2})
def anomaly(chunk): return chunk - chunk.mean("time")
tarn.save(tas.map_blocks(anomaly, template=tas), "control")
turned = tas.transpose("y", "x", "time")
result = turned.map_blocks(anomaly, template=turned)
with dask.config.set({"tarn.may-differ": True}):
    assert np.array_equal(tarn.save(result, "unwitnessed").values, result.compute(scheduler="sync").values)
try: print("saved" * bool(tarn.save(result, "result").size))
except RuntimeError as error: print(str(error)[:130])
"""
)
done = Cluster(3, "--threads", 1, "--memory", "1G").run(
    os.environ.get("PYTHON", "/usr/bin/python3"), "job.py"
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(done.stdout.strip() == "saved", f"the anomalies: {done.stdout.strip()}")
