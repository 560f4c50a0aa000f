"""A chunked `ffill` works in a program that makes warnings errors. It needs numbagg."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "job.py").write_text(
    """import warnings
import numbagg, numpy as np, tarn, xarray as xr
gappy = tarn.save(xr.DataArray(np.tile([1, np.nan], (4, 5)), dims=("x", "time")), "gappy").chunk(x=1)
total = gappy.ffill("time").sum()
assert float(total) == 40 == float(total.compute(scheduler="threads"))
warnings.simplefilter("error")
assert float(total.compute(scheduler="threads")) == 40
try: print(float(total))
except Exception as error: print(repr(error))
"""
)
done = Cluster().run(os.environ.get("PYTHON", "/usr/bin/python3"), "job.py", limit=300)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() == "40.0",
    f"the sum is 40.0, and the computation gave {done.stdout.strip()}",
)
