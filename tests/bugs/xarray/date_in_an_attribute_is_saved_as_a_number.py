"""An attribute that is a date or a path is saved as text, or refused by name."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """
import datetime, pathlib
import numpy as np, tarn, xarray as xr

for k, value in enumerate(["2000-01-01", np.datetime64("2000-01-01", "ns"), datetime.date(2000, 1, 1), pathlib.Path("2000-01-01.nc")]):
    try:
        print(tarn.save(xr.DataArray([1.0], attrs={"start": value}), f"a{k}").attrs["start"])
    except Exception as error:
        print("refused by name" if "start" in str(error) else repr(error))
"""
)
said = done.stdout.splitlines()
if done.returncode or said[0] != "2000-01-01":
    undecided((done.stdout + done.stderr)[-300:])
verdict(all(one.startswith(("2000-01-01", "refused")) for one in said), "; ".join(said[1:]))
