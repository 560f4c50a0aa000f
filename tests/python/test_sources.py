"""Every library's values go to the cells that they name, in assignments and appends alike."""

import importlib
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

DAYS = "days since 2000-01-01"
Opener = Callable[[xr.DataArray], Any]


def day(time: float = 0, units: str = DAYS, **more: Any) -> xr.DataArray:
    coords = {
        "time": ("time", [float(time)], {"units": units}),
        "lat": ("lat", [10.0, 20], {"units": "degrees_north"}),
        "lon": ("lon", [30.0, 40], {"units": "degrees_east"}),
        "height": ((), 2.0, {"units": "m"}),
        **more,
    }
    return xr.DataArray([[[1.0, 2], [3, 4]]], coords, ["time", "lat", "lon"], "v", {"units": "K"})


@pytest.fixture
def growing(tmp_path: Path) -> Callable[[xr.DataArray], tarn.Array]:
    def make(data: xr.DataArray) -> tarn.Array:
        name, path = new_name(), tmp_path / f"{uuid.uuid4().hex}.nc"
        data.to_netcdf(path)
        run(TARN, "import", "--append", path, "--var", "v", "--as", name)
        return tarn.open(name)

    return make


@pytest.fixture(params=["netCDF4", "h5py", "zarr", "consolidated", "list"])
def opened(request: Any, tmp_path: Path) -> Opener:
    def open_as(data: xr.DataArray) -> Any:
        path = str(tmp_path / uuid.uuid4().hex)
        if request.param == "list":
            return list(data)
        if request.param in ("zarr", "consolidated"):
            data.to_dataset().to_zarr(path, consolidated=True)
            zarr = importlib.import_module("zarr")
            return (zarr.open if request.param == "zarr" else zarr.open_consolidated)(path)["v"]
        data.to_netcdf(path, engine="netcdf4")
        library = pytest.importorskip(request.param)
        return (library.File if request.param == "h5py" else library.Dataset)(path)["v"]

    return open_as


def swapped(data: xr.DataArray) -> xr.DataArray:
    return data.transpose(data.dims[0], data.dims[2], data.dims[1])


def test_axes_are_lined_up(growing: Any, opened: Opener) -> None:
    array = growing(day())
    renamed = day().rename(lat="latitude", lon="longitude")
    bare = day().drop_vars(["lat", "lon"])
    givens = [swapped(day()), swapped(renamed), swapped(bare.rename(lat="y"))]
    for k, given in enumerate([*givens, bare.rename(lat="y", lon="x")]):
        array[0] = 0
        array[:1] = opened(given)
        later = given.assign_coords(time=day(24 * (k + 1), "hours since 2000-01-01").time)
        array = array.append(opened(later), {"time": [k + 1]})
        assert array[0].tolist() == array[-1].tolist() == [[1, 2], [3, 4]]


def test_other_places_are_refused(growing: Any, opened: Opener) -> None:
    array = growing(day())
    unmarked = day(lat=("lat", [20.0, 10])).rename(lat="y")
    for given in day()[:, ::-1], day()[:, ::-1].rename(lat="latitude"), unmarked:
        with pytest.raises(ValueError, match="another coordinate 'lat'"):
            array[...] = opened(given)
        with pytest.raises(ValueError, match="another coordinate 'lat'"):
            array.append(opened(given.drop_vars("time")), {"time": [1]})
    assert tarn.open(array.name)[...].tolist() == day().values.tolist()


def test_an_append_agrees_in_all_that_it_names(growing: Any, opened: Opener) -> None:
    area: Any = ("lat", "lon"), [[5.0, 6], [7, 8]]
    crs: Any = (), 0, {"grid_mapping_name": "mercator", "false_easting": 5.0}
    start = (), 0.0, {"units": DAYS}
    array = growing(day(area=area, crs=crs, start=start))
    for complaint, given in {
        "coordinate 'height'": day(1, height=((), 10.0, {"units": "m"})),
        "coordinate 'area'": day(1, area=(area[0], np.transpose(area[1]))),
        "coordinate 'time'": day(1, "hours since 2000-01-01"),
        "coordinate 'start'": day(1, start=((), 1.0, {"units": DAYS})),
        '"m" and "km"': day(1, height=((), 2.0, {"units": "km"})),
        '"K" and "degC"': day(1).assign_attrs(units="degC"),
        "false_easting": day(1, crs=((), 0, {**crs[2], "false_easting": 6.0})),
    }.items():
        with pytest.raises(ValueError, match=complaint):
            array.append(opened(given), {"time": [1]})
    alike = day(1, area=area, crs=((), 9, crs[2]), start=start)
    assert len(array.append(opened(alike.assign_attrs(units="kelvin")), {"time": [1]})) == 2


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
def test_the_values_dates_are_those_given(growing: Any, calendar: str) -> None:
    def dated(time: float, units: str) -> xr.DataArray:
        data = day(time, units)
        data.time.attrs["calendar"] = calendar
        return data

    array = growing(dated(0, DAYS))
    today = xr.decode_cf(dated(1, "hours since 2050-01-01").to_dataset()).v
    number = {"standard": 18263, "360_day": 18000}[calendar] + 1 / 24
    with pytest.raises(ValueError, match="another coordinate 'time'"):
        array.append(today, {"time": [1]})
    assert len(array.append(today[0], {"time": [number]})) == 2


def test_new_coordinates_keep_their_units_and_order(growing: Any) -> None:
    array = growing(day(depth=("time", [1.0], {"units": "m"})))
    with pytest.raises(ValueError, match='"m" and "km"'):
        array.append(array[...], {"time": [1], "depth": xr.Variable("time", [2], {"units": "km"})})
    with pytest.raises(ValueError, match="hours since"):
        array.append(array[...], {"time": [day(1, "hours since 2000-01-01").time[0]], "depth": [2]})
    assert len(array.append(array[...], {"time": [1], "depth": [1]})) == 2


def test_observations_may_share_a_time_and_stations_no_name() -> None:
    array = tarn.create(new_name(), 1, dims=["station"], growing=True)
    run(TARN, "set", array.name, "--coordinate", "station", "--text", "Oslo")
    times = "--coordinate", "time", "--along", "station", "--values", "5", f"units={DAYS}"
    run(TARN, "set", array.name, *times)
    array = tarn.open(array.name).append([1], {"station": ["Bergen"], "time": [5]})
    with pytest.raises(tarn.Error, match="repeat"):
        array.append([1], {"station": ["Oslo"], "time": [6]})


def test_tables_of_pandas() -> None:
    times = np.array(["2000-01-01", "2000-01-02"], "M8[ns]")
    plain = xr.DataArray([[1.0, 2], [3, 4]], [("time", times), ("station", ["Oslo", "Bergen"])])
    name = new_name()
    tarn.save(plain, name)
    array = tarn.open(name)
    table: Any = plain.to_pandas()
    unnamed = table.rename_axis(index=None, columns=None)
    for given in table, table.T, unnamed, unnamed.T, unnamed.reset_index(drop=True):
        array[...] = 0
        array[...] = given
        assert array[...].tolist() == [[1, 2], [3, 4]]
    assert list(array[(table > 2).T]) == [3, 4]
    for key, given in (..., unnamed.iloc[:, ::-1]), (..., table[::-1]), (0, table.iloc[0, ::-1]):
        with pytest.raises(ValueError, match="another coordinate"):
            array[key] = given
    with pytest.raises(ValueError, match="another coordinate 'station'"):
        array[0, table.iloc[0, ::-1] > 1] = 0
    array[plain.values > 2] = table.iloc[0]  # These elements have no axis of the array's.
    assert array[...].tolist() == [[1, 2], [1, 2]]


def test_hours_that_pandas_named_after_their_dates() -> None:
    hours = xr.DataArray([[1.0, 2], [3, 4]], {"time": [0, 12]}, ["day", "time"]).to_pandas()
    array = tarn.create(new_name(), (2, 2), dims=("time", "hour"))
    with pytest.raises(ValueError, match="rename_axis"):
        array[...] = hours
    assert not array[...].any()
    for table in hours.rename_axis(columns="hour"), hours.rename_axis(index="time", columns=None):
        array[...] = 0
        array[...] = table
        assert array[...].tolist() == [[1, 2], [3, 4]]
