"""Exports, and the commands around them."""

import json
import math
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from conftest import TARN, imported, new_name, refusal, run, stats


def saved(file: Path, values: Any) -> Path:
    xr.DataArray(values, name="v").to_netcdf(file)
    return file


def curvilinear(rows: int) -> xr.Dataset:
    random = np.random.default_rng(3)
    values = random.normal(size=(4, rows, 30)).astype("f4")
    values[0, 0] = np.nan
    time = {"units": "days since 1850-01-01", "calendar": "360_day", "bounds": "time_bounds"}
    attributes = {"units": "°C", "level": 2.5, "flags": np.array([1, 2]), "grid_mapping": "crs"}
    return xr.Dataset(
        {
            "v": (("time", "y", "x"), values, attributes),
            "time_bounds": (("time", "two"), np.arange(8.0).reshape(4, 2)),
            "crs": ((), 0, {"grid_mapping_name": "latitude_longitude"}),
        },
        {
            "time": ("time", np.arange(4) + 2**60, time),
            "lat": (("y", "x"), random.uniform(-90, 90, (rows, 30))),
            "height": ((), 2.0, {"units": "m"}),
        },
        {"title": "A test"},
    )


@pytest.mark.parametrize("rows", [5, 400])  # The larger coordinates need an array of their own.
@pytest.mark.parametrize("route", [["nc"], ["zarr"], ["3.zarr", "nc"]])
def test_round_trip(tmp_path: Path, rows: int, route: list[str]) -> None:
    file = tmp_path / "in.nc"
    curvilinear(rows).to_netcdf(file)
    for ending in route:
        name, file = imported(file), tmp_path / f"out.{ending}"
        assert (run(TARN, "ls", ".coordinates/") != "") == (rows == 400)
        assert ".coordinates/" not in run(TARN, "ls")
        run(TARN, "export", name, file, "--zarr-version", 3 if "3" in ending else 2)
        run(TARN, "rm", name)
        assert run(TARN, "ls", ".coordinates/") == ""
    engine = "zarr" if file.is_dir() else "netcdf4"
    result = xr.load_dataset(file, engine=engine, decode_times=False)
    xr.testing.assert_identical(result, curvilinear(rows))


def test_many_tiles_and_all_or_nothing(tmp_path: Path) -> None:
    values = np.arange(70 * 300 * 500, dtype="i4").reshape(70, 300, 500)
    name = imported(saved(tmp_path / "in.nc", values))
    run(TARN, "export", name, tmp_path / "out.zarr")
    run(TARN, "export", imported(tmp_path / "out.zarr"), tmp_path / "out.nc")
    assert np.array_equal(xr.load_dataarray(tmp_path / "out.nc").values, values)

    max((tmp_path / "out.zarr/v").iterdir()).write_bytes(b"the last chunk")
    before = run(TARN, "ls")
    message = refusal("import", tmp_path / "out.zarr", "--var", "v", "--as", new_name())
    assert "Nothing was imported" in message
    assert run(TARN, "ls") == before


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([1e100, 1.0, np.nan, -1e100], (3, -1e100, 1e100, 1 / 3)),
        ([np.nan], (0, None, None, None)),
        ([], (0, None, None, None)),
        ([1.0, math.inf], (2, 1, math.inf, math.inf)),
        ([2**63 - 1, 2**63 - 2], (2, 2**63 - 2, 2**63 - 1, 2.0**63)),
    ],
)
def test_stats(tmp_path: Path, values: list[float], expected: tuple[Any, ...]) -> None:
    name = imported(saved(tmp_path / "in.nc", np.array(values)))
    run(TARN, "export", name, tmp_path / "out.nc")
    run(TARN, "export", name, tmp_path / "out.zarr")
    for array in (name, imported(tmp_path / "out.nc"), imported(tmp_path / "out.zarr")):
        found = stats(array)
        assert found["shape"] == [len(values)]
        assert (found["count"], found["min"], found["max"], found["mean"]) == expected


def test_nothing_is_replaced_unasked(tmp_path: Path) -> None:
    file = saved(tmp_path / "in.nc", [1.0])
    one, two = imported(file), imported(saved(tmp_path / "two.nc", [2.0]))
    assert "already exists" in refusal("import", file, "--var", "v", "--as", two)
    for out in (tmp_path / "out.nc", tmp_path / "out.zarr"):
        run(TARN, "export", one, out)
        assert "already exists" in refusal("export", two, out)
        run(TARN, "export", two, out, "--overwrite")
        assert stats(imported(out))["mean"] == 2
    (tmp_path / "mine.zarr").mkdir()
    assert "not overwritten" in refusal("export", one, tmp_path / "mine.zarr", "--overwrite")
    assert ".nc or .zarr" in refusal("export", one, tmp_path / "out.csv")
    assert "no folder" in refusal("export", one, tmp_path / "no/out.nc")
    assert not list(tmp_path.glob("*partial*"))


def test_ls_and_rm(tmp_path: Path) -> None:
    name = imported(saved(tmp_path / "in.nc", np.zeros((2, 3), "i2")))
    assert run(TARN, "ls", name).split() == [name, "int16", "2x3"]
    assert json.loads(run(TARN, "ls", name, "--json"))[0]["dimensions"] == ["dim_0", "dim_1"]
    assert "Nothing was removed" in refusal("rm", name, "absent")
    assert stats(name)["count"] == 6
    run(TARN, "rm", "--force", name, "absent")
    assert name in refusal("stats", name)


def test_from_cpp(tmp_path: Path) -> None:
    curvilinear(5).to_netcdf(tmp_path / "in.nc")
    run(TARN, "c++", Path(__file__).parent / "program/doubler.cpp", "-o", tmp_path / "doubler")
    printed = run(tmp_path / "doubler", tmp_path / "in.nc", tmp_path / "out.nc")
    assert printed == f"570 values, by time, 360_day, until {2**60 + 3}\n"
    result = xr.load_dataset(tmp_path / "out.nc", decode_times=False)
    xr.testing.assert_equal(result.doubled, curvilinear(5).v * 2)
