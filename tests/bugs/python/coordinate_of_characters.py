"""The next file of a series is appended and assigned though it has a coordinate of characters, as CMIP's `type` is."""

from _script import check

check(
    """
import netCDF4
def write(path, day, kind):
    with netCDF4.Dataset(path, "w") as f:
        f.createDimension("time", None), f.createDimension("x", 2), f.createDimension("strlen", 7)
        t = f.createVariable("time", "f8", ("time",))
        t.units, t[:] = "days since 2000-01-01", [day]
        v = f.createVariable("v", "f4", ("time", "x"))
        v[:], v.coordinates = [[day, 7]], "label"
        dims, text = {
            "none": (None, b""), "scalar": (("strlen",), b"sea_ice"),
            "nulls": (("x", "strlen"), b"Oslo\\0\\0\\0Bergen\\0"), "blanks": (("x", "strlen"), b"Oslo   Bergen "),
        }[kind]
        if dims:
            label = f.createVariable("label", "S1", dims)
            label[:] = np.frombuffer(text, "S1").reshape(label.shape)

faults = []
for kind in "none", "scalar", "nulls", "blanks":
    for library, opened in ("xarray", xr.open_dataset), ("netCDF4", netCDF4.Dataset):
        name = kind + library
        write(name + "0.nc", 0, kind), write(name + "1.nc", 1, kind)
        subprocess.run([tarn.prefix() / "bin/tarn", "import", "--append", name + "0.nc", "--var", "v", "--as", name], check=True)
        try:
            tarn.open(name)[...] = opened(name + "0.nc")["v"]
        except REFUSALS:
            faults.append(f"{kind}/{library}/assign")
        try:
            assert tarn.open(name).append(opened(name + "1.nc")["v"], {"time": [1]})[1].tolist() == [1, 7]
        except REFUSALS:
            faults.append(f"{kind}/{library}/append")
bug("refused: " + " ".join(faults)) if faults else right("all are taken")
"""
)
