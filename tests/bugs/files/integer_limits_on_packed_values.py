"""Values are decoded by the conventions, and one that has two readings stops the import
(program/files.md).
"""

import os

import json

import numpy as np
from _files import Lab, close, nc
from rig import undecided, verdict

lab, wrong = Lab(), []


def check(what, file, expected):
    out, said = lab.imported(file)
    if out and "valid" not in said and not close(out["v"][:], expected):
        wrong.append(f"{what} {out['v'][:].tolist()}, not {expected}")


heights = dict(
    scale_factor=np.float32(1),
    add_offset=np.float32(20000),
    valid_range=np.int32([0, 50000]),
    _FillValue=np.int16(-32767),
)
check("(a)", nc(v=("x", np.int16([-19880, -14500, 11000]), heights)), [120, 5500, 31000])

stored, packing = np.int16([-15000, 1500]), dict(
    scale_factor=0.01, add_offset=400, _FillValue=-32767
)
out, _ = lab.imported(nc(v=("x", stored, packing | dict(valid_range=np.float32([150, 450])))))
if not out or not close(out["v"][:], [250, 415]):
    undecided("float limits were not read as unpacked")
os.makedirs("a.zarr/v")
stored.tofile("a.zarr/v/0")
types = dict(types=dict(_FillValue="<i2", scale_factor="<f4", add_offset="<f4", valid_range="<f4"))
for name, content in {
    ".zgroup": dict(zarr_format=2),
    "v/.zarray": dict(
        zarr_format=2,
        shape=[2],
        chunks=[2],
        dtype="<i2",
        order="C",
        fill_value=-32767,
        compressor=None,
        filters=None,
    ),
    "v/.zattrs": packing
    | dict(valid_range=[150, 450], _ARRAY_DIMENSIONS=["x"], _NCZARR_ATTR=types),
}.items():
    with open(f"a.zarr/{name}", "w") as file:
        json.dump(content, file)
check("(b)", "a.zarr", [250, 415])
check(
    "(c)",
    nc(v=("x", stored, packing | dict(valid_min=np.int32(150), valid_max=np.int32(450)))),
    [250, 415],
)
verdict(not wrong, "; ".join(wrong) or "each was right, refused or warned of")
