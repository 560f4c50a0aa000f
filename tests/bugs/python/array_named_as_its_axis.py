"""An array that has its own dimension's name, such as an imported `lat`, opens, and so does the prefix that it is under."""

from _script import check

check(
    """
xr.Dataset({"tas": ("lat", [280.0, 290.0])}, {"lat": [10.0, 20.0]}).to_netcdf("in.nc")
def load(name):
    command = f"{tarn.prefix()}/bin/tarn import in.nc --var {name} --as era5/{name}"
    subprocess.run(command.split(), check=True, capture_output=True)
load("tas")
assert float(tarn.open_dataset("era5/").tas.mean()) == 285
load("lat")
assert xr.open_dataset("era5/", engine="tarn").lat.values.tolist() == [10, 20]
try:
    assert float(tarn.open_dataset("era5/").tas.mean()) == 285
    assert tarn.open_dataarray("era5/lat").values.tolist() == [10, 20]
except ValueError as error:
    bug(str(error))
right("both open")
"""
)
