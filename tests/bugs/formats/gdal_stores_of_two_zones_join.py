"""Zarr stores that give their projection in GDAL's way are joined though they are in different UTM zones.

Promise: docs/reference/files.md, "The import fails ... if the files differ in ... the grid mapping". The same page
excuses the loss of the attribute ("Attributes that ... start with _ ... are dropped").
What happens: two tiles have the same eastings, and the attribute _CRS with EPSG 32632 and 32633. The join exits 0 with
no warning, and makes one series of places 400 km apart. The array has no projection.
Expected: a refusal.
How often: always (3 of 3).
Cause (read): without_encoding (src/files/encoding.cpp) drops _CRS before Agreement::compare sees it.
"""

# Open bug: expected to fail.

import zarr
from _small_files import DAYS
from _joins import check_refusal


def write(name, day, code):
    group = zarr.open_group(f"{name}.zarr")
    group.array("time", [day], fill_value=None).attrs.update(_ARRAY_DIMENSIONS=["time"], **DAYS)
    group.array("x", [500000.0], fill_value=None).attrs.update(_ARRAY_DIMENSIONS=["x"])
    crs = {"url": f"http://www.opengis.net/def/crs/EPSG/0/{code}"}
    group.array("v", [[1.0]], fill_value=None).attrs.update(
        _ARRAY_DIMENSIONS=["time", "x"], _CRS=crs
    )
    return f"{name}.zarr"


check_refusal(write, 32632, 32633, "two UTM zones")
