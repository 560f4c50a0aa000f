"""Files that the manual says are taken are imported (program/files.md)."""

import lzma
import os

import json

import numpy as np
from _files import Lab, close, days, nc
from rig import undecided, verdict

lab, wrong = Lab(), []


def check(what, files, name, expected):
    out, _ = lab.imported(*files)
    if not out or not close(out[name][:], expected):
        wrong.append(what)


def store(path, codecs, chunk):
    os.makedirs(f"{path}/v/c/0")
    with open(f"{path}/zarr.json", "w") as file:
        json.dump(dict(zarr_format=3, node_type="group"), file)
    with open(f"{path}/v/zarr.json", "w") as file:
        json.dump(
            dict(
                zarr_format=3,
                node_type="array",
                shape=[2, 2],
                data_type="int32",
                fill_value=0,
                chunk_key_encoding=dict(name="default"),
                chunk_grid=dict(name="regular", configuration=dict(chunk_shape=[2, 2])),
                codecs=[
                    dict(name=name, configuration=settings) for name, settings in codecs.items()
                ],
            ),
            file,
        )
    with open(f"{path}/v/c/0/0", "wb") as file:
        file.write(chunk)
    return [path]


check(
    "(a) a descending range",
    [nc(v=("lat", [1.0, 2], {}), lat=("lat", [45.0, -45], dict(valid_range=[90.0, -90.0])))],
    "lat",
    [45, -45],
)
check(
    "(a) a date as a limit",
    [nc(v=("time", [1.0], {}), time=days(3, valid_min="2000-01-01"))],
    "time",
    [3],
)
for form in "seconds since 2019-01-0{} 00:00:00 0:00", "seconds since 2019010{}":
    check(
        f"(b) {form.format(2)}",
        [
            nc(v=("time", [1.0], {}), time=("time", [60.0], dict(units=form.format(day))))
            for day in (1, 2)
        ],
        "time",
        [60, 86460],
    )
square, delta, little = (
    [[1, 2], [3, 5]],
    {"numcodecs.delta": dict(dtype="<i4")},
    {"bytes": dict(endian="little")},
)
if not close(
    lab.imported(*store("control.zarr", delta | little, np.int32([1, 1, 1, 2]).tobytes()))[0]["v"][
        :
    ],
    square,
):
    undecided("delta alone was misread")
check(
    "(c) delta, big-endian",
    store(
        "big.zarr", delta | {"bytes": dict(endian="big")}, np.array([1, 1, 1, 2], ">i4").tobytes()
    ),
    "v",
    square,
)
check(
    "(d) lzma format 2",
    store(
        "lzma.zarr",
        little | {"numcodecs.lzma": dict(format=2)},
        lzma.compress(np.int32(square).tobytes(), lzma.FORMAT_ALONE),
    ),
    "v",
    square,
)
verdict(not wrong, f"refused: {'; '.join(wrong) or 'none'}")
