"""An append does not store time bounds in other units than those that the array's have from their coordinate."""

from _script import check

check(
    """
import os, pandas as pd
def days(first):
    edges = pd.date_range(first, periods=3)
    return xr.Dataset({"tas": ("time", [280.0, 281]), "time_bnds": (("time", "nv"), np.stack([edges[:-1], edges[1:]], 1))},
                      coords={"time": ("time", edges[:-1], {"bounds": "time_bnds"})})

def units(): return {"time": {"units": "days since 2000-01-01"}}
days("2000-01-01").to_netcdf("first.nc", encoding=units())
days("2000-03-01").to_netcdf("later.nc", encoding=units())
days("2000-03-01").to_zarr("later.zarr", encoding=units())  # xarray gives these bounds units of their own.

def appended(name, file, engine):
    subprocess.run([tarn.prefix() / "bin/tarn", "import", "--append", "first.nc", "--var", "tas", "--as", name], check=True)
    new = xr.open_dataset(file, engine=engine, decode_times=False)
    tarn.open(name).append(new.tas, {"time": new.time, "time_bnds": new.time_bnds})
    return str(xr.open_dataset(name, engine="tarn").time_bnds.values[2, 0])[:10]

assert appended("control", "later.nc", "netcdf4") == "2000-03-01"
try:
    start = appended("subject", "later.zarr", "zarr")
except ValueError as error:
    right(f"refused: {error}")
right("converted") if start == "2000-03-01" else bug(f"the bounds of 2000-03-01 start at {start}")
"""
)
