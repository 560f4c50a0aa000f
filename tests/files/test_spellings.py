"""Forms of time units and of Zarr's codecs that other programs read."""

import itertools
import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from samples import netcdf, through


@pytest.mark.parametrize(
    ("origin", "hours"),
    [
        ("2000-01-02 00:00:00 0:00", 24),
        ("2000-01-02 06:00 2", 28),
        ("2000-01-02 06:00:00.0 -2:00", 32),
        ("2000-01-02 06:00:00 UTC+2", 28),
        ("20000102", 24),
        ("20000102T0600", 30),
        ("20000102 060000Z", 30),
    ],
)
def test_origins_of_time(tmp_path: Path, origin: str, hours: int) -> None:
    files = [
        netcdf(
            tmp_path / f"{k}.nc",
            {"v": ("time", [1], {}), "time": ("time", [0], {"units": f"hours since {text}"})},
        )
        for k, text in enumerate(["2000-01-01", origin])
    ]
    assert list(through(*files)[0].time) == [0, hours]


@pytest.mark.parametrize("steps", itertools.permutations(["delta", "roll", "swap"]))
@pytest.mark.parametrize("endian", ["little", "big"])
def test_a_filter_among_transposes(tmp_path: Path, steps: Any, endian: str) -> None:
    values = np.random.default_rng(0).integers(0, 99, (2, 3, 4), "i4")
    stored: Any = values
    codecs: list[Any] = []
    for step in steps:
        if step == "delta":
            stored = np.diff(stored.ravel(), prepend=0).reshape(stored.shape)
            settings = {"dtype": "<i4", "astype": "<i2"}
            codecs.append({"name": "numcodecs.delta", "configuration": settings})
        else:
            order = [1, 2, 0] if step == "roll" else [1, 0, 2]
            stored = stored.transpose(order)
            codecs.append({"name": "transpose", "configuration": {"order": order}})
    metadata = {
        "zarr_format": 3,
        "node_type": "array",
        "shape": values.shape,
        "data_type": "int32",
        "fill_value": 0,
        "chunk_key_encoding": {"name": "v2"},
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": values.shape}},
        "codecs": [*codecs, {"name": "bytes", "configuration": {"endian": endian}}],
    }
    (tmp_path / "v").mkdir()
    (tmp_path / "v/zarr.json").write_text(json.dumps(metadata))
    (tmp_path / "v/0.0.0").write_bytes(stored.astype(">i2" if endian == "big" else "<i2").tobytes())
    np.testing.assert_array_equal(through(tmp_path / "v")[0].v, values)
