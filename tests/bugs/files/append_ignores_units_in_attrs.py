"""An append doesn't take hours for the array's days, whichever library's variable names them."""

import numpy as np
import xarray as xr
from _files import Lab, days, nc
from rig import verdict

lab = Lab()
first = nc(v=("time x", np.zeros((2, 3)), {}), time=days(0, 1))
today = nc(
    v=("time x", np.ones((1, 3)), {}), time=("time", [48.0], dict(units="hours since 2000-01-01"))
)
xr.open_dataset(today, decode_times=False).to_zarr("today.zarr")
opened = f"xr.open_dataset('{today}', decode_times=False)"
wrong = []
for source in f"{opened}.time", f"{opened}.variables['time']", "zarr.open('today.zarr')['time']":
    lab.ok("rm", "--force", "v")
    lab.ok("import", "--append", first, "--var", "v", "--as", "v")
    said = lab.py(
        f"""
import xarray as xr, zarr
try:
    print(tarn.open("v").append(np.ones((1, 3)), coords=dict(time={source})).coords["time"].tolist())
except ValueError as error:
    print("refused:", error)
"""
    )
    print(source, said)
    if not (said.startswith("refused") or said == "[0.0, 1.0, 2.0]"):
        wrong.append(f"{source} gave {said}")
verdict(not wrong, f"48 hours after days 0 and 1: {wrong or 'refused'}")
