"""The xarray engine."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, imported, new_name, run


@pytest.fixture
def file(tmp_path: Path) -> Path:
    values = np.random.default_rng(4).normal(size=(24, 30, 40))
    time = ("time", np.arange(24) * 30, {"units": "days since 2000-01-01", "calendar": "360_day"})
    dims = ("time", "lat", "lon")
    xr.Dataset(
        {"v": (dims, values, {"units": "K", "level": 2.5}), "w": (dims, values * 2)},
        {"time": time, "lat": np.linspace(-87, 87, 30), "lon": np.arange(40) * 9.0, "height": 2.0},
        {"title": "A test"},
    ).to_netcdf(tmp_path / "in.nc")
    return tmp_path / "in.nc"


def test_a_prefix_is_a_dataset(file: Path) -> None:
    folder = Path(imported(file)).parent
    run(TARN, "import", file, "--var", "w", "--as", folder / "w")
    xr.testing.assert_identical(
        xr.open_dataset(f"tarn://{folder}", engine="tarn"), xr.load_dataset(file)
    )
    with pytest.raises(tarn.Error, match="absent"):
        xr.open_dataset("absent", engine="tarn")


def test_selections(file: Path) -> None:
    lazy = xr.open_dataarray(imported(file), engine="tarn")
    model = xr.load_dataset(file).v
    points = xr.DataArray([29, 0, 7, 7], dims="station")
    selections: list[dict[str, Any]] = [
        {"time": 3, "lon": [5, 1, 1]},
        {"time": slice(None, None, -5), "lat": -1},
        {"lat": [3, 1], "lon": [0, 39, 2]},
        {"lat": points, "lon": points},
        {"time": 0, "lat": 1, "lon": 2},
    ]
    for selection in selections:
        xr.testing.assert_identical(lazy.isel(selection), model.isel(selection))


def test_it_is_lazy() -> None:
    array = tarn.create(new_name(), (10**4, 10**4, 10**4), dims=["t", "y", "x"])  # 8 TB.
    lazy = xr.open_dataarray(array.name, engine="tarn")
    array[5, 9999, 7] = 3
    assert list(lazy.isel(t=5, y=-1, x=[7, 9000]).values) == [3, 0]
    assert list(lazy.isel(t=5, y=[0, 9999], x=[7, 9000]).values.flat) == [0, 0, 3, 0]


def test_a_result_keeps_the_coordinates_that_fit(file: Path) -> None:
    field = tarn.open(imported(file))
    mean = tarn.create(new_name(), field.shape[1:], dims=field.dims[1:], like=field)
    mean[...] = field.mean("time")
    assert set(mean.coords) == {"lat", "lon", "height"} and mean.attrs["level"] == 2.5
    xr.testing.assert_allclose(
        xr.open_dataarray(mean.name, engine="tarn"), xr.load_dataset(file).v.mean("time")
    )
