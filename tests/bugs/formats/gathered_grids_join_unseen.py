"""Files of land points (CF's compression by gathering) don't join if they are of different regions."""

from _small_files import DAYS, netcdf
from _joins import check_refusal


def write(name, day, latitudes):
    return netcdf(
        f"{name}.nc",
        time=("time", [float(day)], DAYS),
        lat=("lat", latitudes, {"units": "degrees_north"}),
        lon=("lon", [0.0, 10.0], {"units": "degrees_east"}),
        land=("land", [0, 3], {"compress": "lat lon"}),
        v=("time land", [[1.0, 2.0]]),
    )


check_refusal(
    write, [10.0, 20.0], [50.0, 60.0], "land points at 10 to 20 and at 50 to 60 degrees north"
)
