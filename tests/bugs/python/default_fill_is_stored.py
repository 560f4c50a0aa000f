"""An append of an h5py, zarr or undecoded variable takes for missing what an import does, or raises."""

from _script import check

check(
    """
import h5py, netCDF4
def day(path, k, second, **attributes):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", 1), file.createDimension("x", 2)
        time = file.createVariable("time", "f8", ("time",))
        time.units, time[:] = "days since 2000-01-01", k
        tas = file.createVariable("tas", "f4", ("time", "x"))
        tas.setncatts({"units": "K", **attributes})
        tas[0, 0] = 281.5
        if second: tas[0, 1] = second
day("first.nc", 0, 280)
day("range.nc", 1, 9999, valid_range=np.float32([100, 400]))
day("unwritten.nc", 1, None)
faults = []
for path in "range.nc", "unwritten.nc":
    for what, opened in ("control", netCDF4.Dataset), ("h5py", h5py.File):
        name = what + path[:-3]
        subprocess.run(f"{tarn.prefix()}/bin/tarn import --append first.nc --var tas --as {name}".split(), check=True, capture_output=True)
        with contextlib.suppress(ValueError), opened(path) as file:
            got = tarn.open(name).append(file["tas"], coords={"time": [1]})[1]
            if not np.isnan(got[1]): faults.append(f"{what} of {path} stores {got}")
assert not any(one.startswith("control") for one in faults)
bug("; ".join(faults)) if faults else right("each is NaN or refused")
"""
)
