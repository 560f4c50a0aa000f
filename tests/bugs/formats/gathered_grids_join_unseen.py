"""Files of land points (CF's compression by gathering) lose their latitudes and longitudes, and different regions join.

Promise: docs/reference/files.md, "The import fails ... if the files differ in ... a coordinate".
What happens: v(time, land) has land:compress = "lat lon". One file's lat is [10, 20], and the other's [50, 60]. The join
exits 0 with no warning. No import keeps lat and lon or mentions them, even with --as PREFIX/, so the points can't be placed.
Expected: a refusal.
How often: always (3 of 3).
Cause (read): LabelReader (src/files/label_reader.cpp) does not follow `compress`, and meaning_of compares only its text.
"""

# Open bug: expected to fail.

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
