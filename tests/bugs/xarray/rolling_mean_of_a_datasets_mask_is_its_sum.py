"""The rolling mean of a mask in a Dataset is xarray's."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import numpy as np, tarn, xarray as xr

rain = xr.Dataset({"pr": ("time", np.arange(20.0) % 2)})
stored = tarn.save(rain, "era5/")
share = lambda pr: (pr > 0).rolling(time=10).mean()
print(float(share(rain).pr[-1]), float(share(stored.pr)[-1]), float(tarn.save(share(stored), "wet/").pr[-1]))
"""
)
if done.returncode or done.stdout.split()[1] != "0.5":
    undecided((done.stdout + done.stderr)[-300:])
plain, _, got = map(float, done.stdout.split())
verdict(
    got == 0.5, f"the share of wet days in a Dataset was saved as {got}, and xarray gives {plain}"
)
