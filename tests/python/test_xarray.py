"""The xarray engine."""

from pathlib import Path
from typing import Any

import netCDF4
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


def test_values_are_lined_up_by_the_names_of_their_axes() -> None:
    array = tarn.create(new_name(), (3, 3, 3), dims=["t", "y", "x"])
    model = xr.DataArray(np.zeros((3, 3, 3)), dims=array.dims)
    source = xr.DataArray(np.arange(27.0).reshape(3, 3, 3), dims=["x", "t", "y"])
    writes: list[tuple[Any, Any]] = [
        (..., source),
        (1, source.isel(t=2)),
        (np.s_[:, :, ::-1], source.variable),
        (np.s_[:, 0], source.isel(x=0, y=1)),
        (np.s_[0, :, [2, 0, 1]], source.isel(t=0).T),
    ]
    for key, values in writes:
        array[key] = values
        model.variable[key] = getattr(values, "variable", values)
        np.testing.assert_array_equal(array[...], model)

    turned = tarn.create(new_name(), (3, 3, 3), dims=["x", "t", "y"])
    turned[...] = array
    np.testing.assert_array_equal(turned[...], model.transpose(*source.dims))
    array[source > 9] = -1
    np.testing.assert_array_equal(array[...], model.where(source <= 9, -1))
    for key, values in [(..., source.rename(x="lon")), (np.s_[[0, 1, 2], [0, 1, 2]], source[0])]:
        with pytest.raises(ValueError, match="np.asarray"):
            array[key] = values


def test_coordinates_must_match_in_a_write(file: Path) -> None:
    array, model = tarn.open(imported(file)), xr.load_dataset(file).w
    array[2:6, ::-1] = model[2:6, ::-1].T
    np.testing.assert_array_equal(array[2:6], model[2:6])
    with pytest.raises(ValueError, match="'lat'"):
        array[...] = model[:, ::-1]
    with pytest.raises(ValueError, match="'time'"):
        array[:4] = model[2:6]


def test_a_description_cannot_be_edited(file: Path) -> None:
    array: Any = tarn.open(imported(file))
    with pytest.raises(TypeError):
        array.attrs["units"] = "degC"
    with pytest.raises(ValueError, match="read-only"):
        array.coords["lon"][:] = 0
    with pytest.raises(AttributeError):
        array.dims = ("a", "b", "c")


def test_no_mask_or_overflow_is_lost(tmp_path: Path) -> None:
    array = tarn.create(new_name(), (2, 2), "f4")
    row = np.ma.masked_equal([1.0, -9], -9)
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as dataset:
        dataset.createDimension("x", 2)
        dataset.createVariable("v", "f4", "x")[:] = row
        for values in ([row, row], dataset["v"]):
            array[...] = 0
            array[...] = values
            np.testing.assert_array_equal(array[...], [[1, np.nan]] * 2)
    with pytest.raises(ValueError, match="would change"):
        array[0, 0] = 1e300


@pytest.mark.parametrize(("dim", "units"), [("time", "days since 1990-01-01"), ("lat", "radians")])
def test_a_prefix_needs_coordinates_that_mean_the_same(file: Path, dim: str, units: str) -> None:
    dataset = xr.load_dataset(file, decode_times=False)
    dataset.lat.attrs["units"] = "degrees_north"
    dataset.to_netcdf(file)
    folder = Path(imported(file)).parent
    dataset[dim].attrs["units"] = units
    dataset.to_netcdf(file)
    run(TARN, "import", file, "--var", "w", "--as", folder / "w")
    with pytest.raises((ValueError, tarn.Error), match=dim):
        xr.open_dataset(f"tarn://{folder}", engine="tarn")


def test_coordinates_stored_in_format_1() -> None:
    stored = (
        "ASi1L/0gzqUCAJQCAQB2CQEAeAEAAgEFbGV2ZWwBCQgABEABeAYBdW5pdHNtBhAACgAUAAATACALMDAYGIwh"
        "tVAzgOEzAdxZQgGQr1IExvED+UBmIDcweoVYMMgAsA=="
    )
    array = tarn.create(new_name(), 2, dims=["x"], attrs={"tarn:field": stored, "level": "2.5"})
    result = xr.open_dataarray(array.name, engine="tarn")
    assert (list(result.x), result.x.units, result.level) == ([10, 20], "m", 2.5)
