"""Zeros stay zeros in another program's Zarr 3 store whose consolidated metadata repeats its arrays' word for word."""

import json
import os

import numpy as np
from _files import Lab, close
from rig import verdict

array = dict(
    zarr_format=3,
    node_type="array",
    shape=[4],
    data_type="float32",
    fill_value=0.0,
    chunk_grid=dict(name="regular", configuration=dict(chunk_shape=[4])),
    chunk_key_encoding=dict(name="default", configuration=dict(separator="/")),
    codecs=[dict(name="bytes", configuration=dict(endian="little"))],
    attributes=dict(units="mm"),
    dimension_names=["x"],
)
group = dict(zarr_format=3, node_type="group", attributes={})
group["consolidated_metadata"] = dict(kind="inline", must_understand=False, metadata=dict(v=array))
os.makedirs("rain.zarr/v/c")
np.float32([0, 2, 0, 0]).tofile("rain.zarr/v/c/0")
for path, metadata in ("rain.zarr/zarr.json", group), ("rain.zarr/v/zarr.json", array):
    with open(path, "w") as file:
        json.dump(metadata, file)
got, said = Lab().imported("rain.zarr")
verdict(
    got is not None and close(got["v"][:], [0, 2, 0, 0]),
    f"0, 2, 0, 0 mm came in as {said or got['v'][:]}",
)
