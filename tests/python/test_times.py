"""Arrays of dates and durations, against xarray's answers for the same files."""

import datetime
from pathlib import Path
from typing import Any

import cftime
import netCDF4
import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from conftest import TARN, imported, new_name, run
from tarn._lazy import LazyArray

DAY = np.timedelta64(1, "D")
MAY = np.datetime64("2020-05-01", "ns")


@pytest.fixture(scope="module")
def seasons(tmp_path_factory: pytest.TempPathFactory) -> tuple[xr.Dataset, xr.Dataset]:
    """On the cluster, and in Python. xarray gives each variable its own units and origin."""
    steps = np.random.default_rng(1).integers(0, 120, (5, 4, 3))
    variables = {
        "start": np.datetime64("2020-03-01", "ns") + steps[0] * DAY,
        "end": np.datetime64("2020-04-01T06:13", "ns") + steps[1] * np.timedelta64(1001, "m"),
        "old": np.datetime64("1850-01-01T00:00:01", "ns") + steps[2] * np.timedelta64(7, "s"),
        "dry": (steps[3] * DAY).astype("m8[ns]"),
        "wet": (steps[4] - 50).astype("m8[h]").astype("m8[ns]"),
        "rain": steps[0] / 8,
    }
    variables["end"][1, 1] = variables["wet"][2, 0] = "NaT"
    plain = xr.Dataset({name: (("y", "x"), values) for name, values in variables.items()})
    plain["seen"] = plain.start + plain.wet
    file = tmp_path_factory.mktemp("times") / "in.nc"
    plain.to_netcdf(file, encoding={"seen": {"units": "days since 1950-01-01", "dtype": "f8"}})
    folder = new_name().removesuffix("v")
    for name in plain:
        run(TARN, "import", file, "--var", name, "--as", f"{folder}{name}")
    return tarn.open_dataset(folder), plain


ON_CLUSTER = [
    lambda d: d.end,
    lambda d: d.seen[1:, ::-1].T,
    lambda d: d.wet,
    lambda d: d.end - d.start,
    lambda d: d.end - d.old,
    lambda d: d.seen - d.start == d.wet,
    lambda d: d.end > d.start,
    lambda d: d.end != d.end,
    lambda d: d.start + d.wet - 2 * DAY,
    lambda d: d.dry + d.wet,
    lambda d: MAY - d.start,
    lambda d: d.start >= MAY,
    lambda d: d.start - d.start.values[::-1],
    lambda d: d.wet > 0 * DAY,
    lambda d: (d.end - d.start) / DAY,
    lambda d: d.wet / DAY / 7,
    lambda d: 3 * abs(-d.wet),
    lambda d: d.wet % DAY,
    lambda d: d.end.isnull(),
    lambda d: d.end.count("y"),
    lambda d: d.end.fillna(d.start),
    lambda d: d.start.where(d.rain > 5),
    lambda d: d.rain.where(d.end > MAY),
    lambda d: xr.where(d.rain > 5, d.old, MAY),
    lambda d: np.maximum(d.start, d.end),
    lambda d: d.start.isin([MAY, d.start.values[0, 0]]),
    lambda d: d.end.min("y"),
    lambda d: d.end.max("y", skipna=True),
    lambda d: d.start.argmax("y"),
    lambda d: d.wet.sum("y"),
    lambda d: d.end.diff("y"),
    lambda d: d.start.shift(y=1),
    lambda d: d.wet.roll(x=1),
    lambda d: xr.concat([d.start, d.end, d.old], "y"),
    lambda d: xr.concat([d.dry, d.wet], "kind"),
]
IN_PYTHON = [
    lambda d: d.wet / 7 / DAY,
    lambda d: d.wet * d.rain,
    lambda d: d.start + d.rain * np.timedelta64(86400 * 10**9, "ns"),
    lambda d: d.wet / 7,
    lambda d: d.start[0, 0] + d.dry / 7,
    lambda d: d.start - np.timedelta64(1, "ns") < d.start,
    lambda d: d.wet + np.timedelta64(500, "ns"),
    lambda d: d.rain.astype(int).astype("m8[ns]"),
    lambda d: d.end.dt.dayofyear,
    lambda d: d.end.dt.floor("D"),
    lambda d: (d.start - d.old).dt.days,
    lambda d: d.dry // DAY,
    lambda d: d.dry.cumsum("y"),
    lambda d: d.dry.median("y"),
    lambda d: d.start.mean("y"),
    lambda d: d.wet.mean("y"),
    lambda d: d.start.astype("int64") // 10**9,
    lambda d: d.start < d.start.values + np.timedelta64(1, "ns"),
]


@pytest.mark.parametrize("compute", ON_CLUSTER + IN_PYTHON)
def test_a_result_is_xarrays_also_once_saved(seasons: Any, compute: Any) -> None:
    found, expected = map(compute, seasons)
    assert isinstance(found.data, LazyArray) or compute in IN_PYTHON
    assert found.dtype == expected.dtype
    xr.testing.assert_equal(tarn.load(found), expected)
    xr.testing.assert_equal(tarn.load(tarn.save(found, new_name())), expected)


def test_other_libraries_times_are_operands(seasons: Any) -> None:
    found, plain = seasons
    for may in pd.Timestamp(MAY), datetime.datetime(2020, 5, 1):
        xr.testing.assert_equal(tarn.load(found.end > may), plain.end > MAY)
    for day in pd.Timedelta(DAY), datetime.timedelta(1):
        xr.testing.assert_equal(tarn.load(found.end + day), plain.end + DAY)


def test_what_has_no_meaning_is_refused(seasons: Any) -> None:
    found = seasons[0]
    with pytest.raises(TypeError, match="decode_timedelta=False"):
        found.dry > 10
    with pytest.raises(TypeError, match="no unit"):
        found.start + found.rain
    with pytest.raises(TypeError):
        found.start + found.end
    with pytest.raises(OverflowError):
        tarn.load(found.start + found.dry * 3000)
    finest = xr.DataArray(np.array([1, 2**60 + 2], "M8[ns]"))
    with pytest.raises(ValueError, match="would be rounded"):
        tarn.save(finest, new_name())


def test_a_coordinates_times_are_not_rounded() -> None:
    plain = xr.DataArray(
        [1, 2, 3], {"wait": ("x", np.array([1, "NaT", 2**55 + 1], "m8[ns]"))}, "x"
    )
    try:
        saved = tarn.save(plain, new_name())
    except ValueError as error:
        assert "would be rounded" in str(error)
    else:
        xr.testing.assert_equal(saved.wait, plain.wait)


def test_microseconds_are_scaled_on_the_cluster(seasons: Any) -> None:
    found, expected = (d.wet.data.astype("m8[us]") * d.rain.data / 7 for d in seasons)
    np.testing.assert_array_equal(found.read(), expected)


def test_results_reach_files(seasons: Any, tmp_path: Path) -> None:
    found, expected = (
        xr.Dataset({"length": d.end - d.start}, {"last": d.end + d.dry}) for d in seasons
    )
    found.to_netcdf(tmp_path / "a.nc")
    found.to_zarr(tmp_path / "a.zarr")
    folder = new_name()
    tarn.save(found, folder)
    run(TARN, "export", f"{folder}/length", tmp_path / "b.nc")
    for name, engine in ("a.nc", None), ("a.zarr", "zarr"), ("b.nc", None):
        xr.testing.assert_equal(xr.load_dataset(tmp_path / name, engine=engine), expected)


def test_a_selection_is_saved_in_its_units(seasons: Any) -> None:
    name = new_name()
    tarn.save(seasons[0].start[:1, :1], name)
    assert tarn.open(name).attrs["units"].startswith("days since") and tarn.open(name)[0, 0] == 0


def test_more_dates_than_python_would_read() -> None:
    names = new_name(), new_name()
    for name, units in zip(names, ["days since 2020-01-01", "hours since 1-1-1 00:00:0.0"]):
        tarn.create(name, (4100, 4100), "int32", attrs={"units": units})
    third = cftime.DatetimeGregorian(2020, 1, 3)
    tarn.open(names[1])[...] = cftime.date2num(third, "hours since 1-1-1")
    start, end = map(tarn.open_dataarray, names)
    assert (end - start).max().values == 2 * DAY


def test_other_calendars_and_nanoseconds_are_computed_in_python(tmp_path: Path) -> None:
    dates = [cftime.DatetimeNoLeap(2020, month, 1) for month in (2, 3, 4, 6)]
    for k, times in enumerate([np.array(dates), MAY + np.array([0, 1, 5, 10**15 + 1], "m8[ns]")]):
        plain = xr.Dataset({"start": ("x", times[:2]), "end": ("x", times[2:])})
        plain.to_netcdf(file := tmp_path / f"{k}.nc")
        start, end = (tarn.open_dataarray(imported(file, variable=str(name))) for name in plain)
        xr.testing.assert_equal(end - start, plain.end - plain.start)
        xr.testing.assert_equal(tarn.load(tarn.save(end, new_name())), plain.end)


def test_a_missing_date_of_another_calendar_is_not_the_origin() -> None:
    name, meaning = new_name(), {"units": "days since 2020-01-01", "calendar": "noleap"}
    tarn.create(name, (3,), attrs=meaning)[...] = [1, np.nan, 3]
    with pytest.raises(ValueError, match="has missing dates"):
        tarn.open_dataarray(name)
    assert tarn.open_dataarray(name, decode_times=False).count() == 2
    with pytest.raises(ValueError, match="has missing dates"):
        xr.load_dataset(name, engine="tarn")
    dated = xr.DataArray([1, 2, 3], {"onset": ("x", [1, np.nan, 3], meaning)}, "x")
    assert tarn.save(dated, name := new_name()).onset.count() == 2
    with pytest.raises(ValueError, match="'onset' has missing dates"):
        tarn.open_dataarray(name)


def test_arithmetic_in_place_keeps_times(seasons: Any) -> None:
    found, expected = (d.start.copy() for d in seasons)
    found += seasons[0].wet
    expected += seasons[1].wet
    name = new_name()
    xr.testing.assert_equal(tarn.load(tarn.save(found, name)), expected)
    assert tarn.open(name).attrs["units"].startswith("microseconds")


def test_writes_of_times_are_in_the_arrays_units(seasons: Any, tmp_path: Path) -> None:
    found, plain = seasons
    name, units = new_name(), {"units": "minutes since 2000-01-01"}
    array = tarn.create(name, (4, 3), dims=("y", "x"), attrs=units, growing=True)
    array[...] = plain.start.values
    array = array.append(found.end)
    with pytest.raises(ValueError, match="whole numbers"):
        array[:4] = plain.old
    with pytest.raises(TypeError):
        array[:4] = plain.dry
    plain.start.to_netcdf(tmp_path / "in.nc")
    with netCDF4.Dataset(tmp_path / "in.nc") as file, pytest.raises(ValueError, match="units"):
        array[:4] = file["start"]
    expected = xr.concat([plain.start, plain.end], "y")
    xr.testing.assert_equal(tarn.load(tarn.open_dataarray(name)), expected)
