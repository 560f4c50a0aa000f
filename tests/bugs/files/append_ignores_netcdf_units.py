"""An append doesn't take a netCDF4 variable's hours for the array's days."""

import numpy as np
from _files import Lab, days, nc
from rig import verdict

lab = Lab()
lab.ok(
    "import",
    "--append",
    nc(v=("time x", np.zeros((2, 3)), {}), time=days(0, 1)),
    "--var",
    "v",
    "--as",
    "v",
)
today = nc(
    v=("time x", np.ones((1, 3)), {}), time=("time", [48.0], dict(units="hours since 2000-01-01"))
)
said = lab.py(
    f"""
import netCDF4
file = netCDF4.Dataset("{today}")
try:
    print(tarn.open("v").append(file["v"], coords=dict(time=file["time"])).coords["time"].tolist())
except ValueError as error:
    print("refused:", error)
"""
)
verdict(
    said.startswith("refused") or said == "[0.0, 1.0, 2.0]", f"48 hours after days 0 and 1: {said}"
)
