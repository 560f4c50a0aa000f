"""Zarr stores that give their projection in GDAL's way don't join if they are in different UTM zones."""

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
