"""The next file of a series is appended though a coordinate has missing or packed values, as `tarn import --append` takes it."""

from _script import check

check(
    """
import netCDF4, zarr
def write(path, day, kind):
    with netCDF4.Dataset(path, "w") as f:
        f.createDimension("time", None), f.createDimension("y", 2), f.createDimension("x", 2)
        t = f.createVariable("time", "f8", ("time",))
        t.units, t[:] = "days since 2000-01-01", [day]
        for axis in "yx":
            f.createVariable(axis, "f8", (axis,))[:] = [1, 2]
        v = f.createVariable("v", "f4", ("time", "y", "x"))
        v[:], v.coordinates = np.full((1, 2, 2), day), "lat"
        lat = f.createVariable("lat", "i2" if kind == "packed" else "f4", ("y", "x"), fill_value=-999 if kind in ("fill", "packed") else None)
        if kind == "range":
            lat.valid_range = np.float32([0, 35])
        if kind == "packed":
            lat.scale_factor, lat.add_offset = 0.01, 3.3
        lat[:] = np.ma.array([[10.13, 20.27], [30.31, 60.61]], mask=[[kind in ("fill", "unwritten"), 0], [0, 0]])
        if kind == "crs":  # xarray gives every float a _FillValue.
            f.createVariable("crs", "f8", (), fill_value=np.nan).grid_mapping_name = "latitude_longitude"
            v.grid_mapping = "crs"

def as_zarr(path):
    xr.open_dataset(path, decode_times=False).to_zarr(path + ".zarr")
    return zarr.open(path + ".zarr")

def run(*words): subprocess.run([tarn.prefix() / "bin/tarn", "import", "--append", *words, "--var", "v"], check=True)

faults = []
for kind in "plain", "fill", "unwritten", "range", "packed", "crs":
    for library, opened in ("xarray", xr.open_dataset), ("netCDF4", netCDF4.Dataset), ("zarr", as_zarr):
        name = kind + library
        write(name + "0.nc", 0, kind), write(name + "1.nc", 1, kind)
        run(name + "0.nc", "--as", name)
        try:
            tarn.open(name).append(opened(name + "1.nc")["v"], {"time": [1]})
        except REFUSALS:
            faults.append(f"{kind}/{library}")
            run(name + "1.nc", "--as", name)
bug("refused: " + " ".join(faults)) if faults else right("all are taken")
"""
)
