"""An append of a file's variable that is still packed, or has fill values, decodes it as an import does, or raises."""

from _script import check

check(
    """
import h5py, netCDF4, zarr
def day(k):
    time = ("time", [float(k)], {"units": "days since 2000-01-01"})
    return xr.Dataset({"tas": (("time", "x"), [[281.5, np.nan]], {"units": "K"})}, {"time": time})
day(0).to_netcdf("first.nc")
packed = {"dtype": "i2", "scale_factor": 0.5, "add_offset": 280.0, "_FillValue": -9999}
day(1).to_netcdf("next.nc", encoding={"tas": packed})
day(1).to_zarr("next.zarr", encoding={"tas": packed})
faults = []
for what, values in {
    "control": lambda: netCDF4.Dataset("next.nc")["tas"],
    "zarr": lambda: zarr.open("next.zarr")["tas"],
    "h5py": lambda: h5py.File("next.nc")["tas"],
    "undecoded": lambda: xr.open_dataset("next.nc", decode_cf=False).tas,
}.items():
    command = f"{tarn.prefix()}/bin/tarn import --append first.nc --var tas --as {what}"
    subprocess.run(command.split(), check=True, capture_output=True)
    with contextlib.suppress(ValueError):
        got = tarn.open(what).append(values(), coords={"time": [1]})[1]
        if not np.array_equal(got, [281.5, np.nan], equal_nan=True):
            faults.append(f"{what}: {got}")
    with contextlib.suppress(ValueError):
        tarn.open(what)[:1] = values().drop_vars("time") if what == "undecoded" else [values()]
        if not np.array_equal(got := tarn.open(what)[0], [281.5, np.nan], equal_nan=True):
            faults.append(f"{what} is assigned as {got}")
codes = tarn.create("codes", (1, 2), "int16")
codes[...] = zarr.open("next.zarr")["tas"]
assert codes[0].tolist() == [3, -9999]
day(2).to_zarr("filled.zarr", encoding={"tas": {"_FillValue": 1e20}})
with contextlib.suppress(ValueError):
    faults.append(f"filled: {tarn.open('zarr').append(zarr.open('filled.zarr')['tas'], {'time': [2]})[-1]}")
assert len(tarn.open("control")) == 2 and not any(one.startswith("control") for one in faults)
bug("for [281.5 nan] K, " + ", ".join(faults)) if faults else right("each is decoded or refused")
"""
)
