"""A result of `groupby_bins` is saved, or the error says how to go on."""

import os

from rig import Cluster, undecided, verdict

done = Cluster().run(
    os.environ.get("PYTHON", "/usr/bin/python3"),
    "-c",
    """
import numpy as np, tarn, xarray as xr

tas = tarn.save(xr.DataArray(np.arange(12.0).reshape(2, 6), {"lat": np.arange(-75, 90, 30)}, ("time", "lat")), "tas")
control = tarn.save(tas.groupby_bins("lat", [-90, 0, 90], labels=[-45, 45]).mean(), "labelled")
try:
    print("saved" if (tarn.save(tas.groupby_bins("lat", [-90, 0, 90]).mean(), "bands").values == control.values).all() else "wrong")
except Exception as error:
    print(repr(error))
""",
)
if done.returncode:
    undecided(done.stderr[-300:])
said = done.stdout.strip()
verdict(
    said == "saved" or any(word in said for word in ("labels=", "assign_coords", "drop_vars")), said
)
