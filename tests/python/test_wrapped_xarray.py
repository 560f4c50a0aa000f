"""Computed indexers, and Zarr stores of results that are too large for Python."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

SELECTIONS = [
    lambda a: a.isel(a.argmax(...)),
    lambda a: a.isel(a.argmin(["lat", "lon"])),
    lambda a: a.isel(time=a.argmax("time")),
    lambda a: a.to_dataset(name="v").isel(a.argmax(...)).v,
    lambda a: a.time[a.argmax("time")],
    lambda a: a.idxmax("time"),
    lambda a: a.mean(["time", "lon"]).idxmin(),
    lambda a: a.sel(lat=a.idxmax("lat")),
    lambda a: a[a.mean(["lat", "lon"]) > 0],
    lambda a: a[a.mean(["lat", "lon"]).argmin("time").data :],
    lambda a: a.roll(time=a.mean(["lat", "lon"]).argmax("time").data),
]


def test_computed_indexers() -> None:
    times = np.arange("2000-01", "2000-06", dtype="M8[M]").astype("M8[ns]")
    coords: Any = [("time", times), ("lat", [10.0, 20, 30]), ("lon", [1, 2, 3, 4])]
    plain = xr.DataArray(np.random.default_rng(1).normal(size=(5, 3, 4)), coords)
    plain[1, 1, 1] = np.nan
    stored = tarn.save(plain, new_name())
    for select in SELECTIONS:
        xr.testing.assert_equal(tarn.load(select(stored)), select(plain))
    marked = plain.copy()
    marked[stored.argmax(["time"])] = 9
    assert marked.equals(plain.where(plain != plain.max("time"), 9))


@pytest.mark.parametrize("dtype", ["f4", "i2"])
def test_argmax_along_several_axes(dtype: str) -> None:
    values = np.random.default_rng(1).integers(0, 7, (5, 3, 4)).astype(dtype)  # With ties.
    plain = xr.DataArray(values, dims=["time", "lat", "lon"])
    if dtype == "f4":
        plain[1, 1, 1] = np.nan
    stored = tarn.save(plain, new_name())
    axes: list[Any] = [..., ["lat", "lon"], ["lon", "time"], ["lon", "lat", "time"]]
    for dims in axes:
        for method, skipna in ("argmax", True), ("argmin", False):
            found, wanted = (getattr(a, method)(dims, skipna=skipna) for a in (stored, plain))
            xr.testing.assert_equal(tarn.load(xr.Dataset(found)), xr.Dataset(wanted))


@pytest.mark.parametrize("shape", [(5, 3, 4), (3, 70, 131)])
def test_merged_axes_can_be_rearranged(shape: tuple[int, ...]) -> None:
    plain = np.random.default_rng(1).normal(size=shape)
    stored = tarn.save(xr.DataArray(plain), new_name()).data
    ways: list[Any] = [
        lambda a: a.ravel(),
        lambda a: a.T.ravel()[::-1],
        lambda a: a.ravel()[7::3],
        lambda a: a.ravel()[[17, 2, 59, 2]],
        lambda a: a.reshape(shape[::-1]),
        lambda a: a.reshape(shape[::-1]).T.reshape(2, -1)[:, ::-2],
        lambda a: a[:, ::-1].reshape(-1, shape[2]).max(0),
        lambda a: a.reshape(-1, 5)[::-1].max(1),
        lambda a: a.reshape(-1, 2).T.argmax(1),
    ]
    for way in ways:
        assert np.array_equal(way(stored).read(), way(plain))


def test_argmax_of_many_maps() -> None:
    array = tarn.create(new_name(), (17, 721, 1440), "int8", dims=("time", "lat", "lon"))
    array[16, 300, 700] = array[16, 301, 0] = 1
    places: Any = tarn.open_dataarray(array.name).argmax(...)
    assert [int(one) for one in places.values()] == [16, 300, 700]


def test_a_grid_mapping_is_saved_from_the_encoding() -> None:
    plain = xr.DataArray([1.0], {"crs": 0}, ["x"], attrs={"grid_mapping": "crs"})
    tarn.save(plain, name := new_name())
    opened = tarn.open_dataarray(name, decode_coords="all")
    assert tarn.save(opened, new_name()).attrs["grid_mapping"] == "crs"


def test_a_large_result_goes_to_zarr(tmp_path: Path) -> None:
    rows = tarn.create(new_name(), 33, "float32", dims=["time"])
    rows[...] = np.arange(33)
    column, path = tarn.open_dataarray(rows.name), tmp_path / "large.zarr"
    large = (column + xr.DataArray(np.arange(1 << 20), dims="x")).astype("float32")
    assert large.nbytes > 128 << 20
    xr.Dataset({"v": large[:1], "most": column.min()}).to_zarr(path)
    xr.Dataset({"v": large, "most": column.max()}).to_zarr(path, append_dim="time")
    written = xr.open_dataset(path, engine="zarr")
    assert written.most == 32
    assert (written.v.values == np.array([0, *range(33)], "f4")[:, None] + np.arange(1 << 20)).all()


def test_zarr_gets_one_snapshot_of_any_shape(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in "_together", "_staging", "_lazy.array":
        monkeypatch.setattr(f"tarn.{module}.MOST_IMPLICIT_BYTES", 200)
    array = tarn.create(new_name(), (4, 5, 3), dims=["time", "y", "x"])
    array[...] = np.arange(60).reshape(array.shape)
    a = tarn.open_dataarray(array.name)
    five = a * a[0, :2, :2].rename(y="p", x="q")
    data = xr.Dataset({"a": a, "five": five, "odd": five % 2 == 1, "packed": a.where(a > 3)})
    data = data.assign(none=a[:0].rename(time="never")).assign_coords(most=a.max())
    expected = tarn.load(data)

    class Disturbing(dict[str, Any]):
        def __setitem__(self, key: str, value: Any) -> None:
            array[0, 0, 0] += 1
            super().__setitem__(key, value)

    store = Disturbing()
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1, "chunks": (3, 2, 2)}
    data.to_zarr(store, encoding={"packed": packing})
    assert array[0, 0, 0] > 0
    xr.testing.assert_equal(xr.load_dataset(store, engine="zarr"), expected)
