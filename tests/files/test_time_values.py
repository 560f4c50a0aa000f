"""Dates, durations and masks, in files that each have their own way to store them."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
import zarr
from conftest import TARN, imported, new_name, refusal, run, stats
from samples import netcdf, refused, through

NAT = np.iinfo(np.int64).min


def day(folder: Path, number: int, values: Any, **attributes: str) -> Path:
    times = ("time", [number], {"units": "days since 2020-01-01"})
    file = folder / f"{number}.nc"
    xr.Dataset({"v": (("time", "x"), [values], attributes)}, {"time": times}).to_netcdf(file)
    return file


def joined_and_appended(files: list[Path], **options: Any) -> list[xr.Dataset]:
    names = [imported(*files), new_name()]
    for file in files:
        run(TARN, "import", "--append", file, "--var", "v", "--as", names[1])
    exports = [files[0].with_name(f"out-{k}.nc") for k in range(2)]
    for name, out in zip(names, exports):
        run(TARN, "export", name, out)
    return [xr.load_dataset(out, **options) for out in exports]


@pytest.mark.parametrize("units", ["days since 2020-03-01", "hours"])
def test_the_least_integer_is_a_missing_time(tmp_path: Path, units: str) -> None:
    file = day(tmp_path, 0, [0, NAT, 10], units=units)
    found = stats(imported(file))
    assert (found["count"], found["mean"]) == (2, 5)
    assert through(file, options="--fill data")[0].v[0, 1] == NAT
    assert through(day(tmp_path, 1, [0, 2**60 + 1], units=units))[0].v[0, 1] == 2**60 + 1
    assert "would round" in refused(day(tmp_path, 2, [NAT, 2**60 + 1], units=units))
    assert stats(imported(day(tmp_path, 3, [0, NAT], units="m")))["count"] == 2


def test_a_coordinate_may_miss_a_time(tmp_path: Path) -> None:
    seen = ("x", [3, NAT], {"units": "days since 2020-01-01"})
    xr.Dataset({"v": ("x", [1, 2])}, {"seen": seen}).to_netcdf(tmp_path / "in.nc")
    np.testing.assert_array_equal(through(tmp_path / "in.nc")[0].seen, [3, np.nan])


def test_dates_of_several_origins_join(tmp_path: Path) -> None:
    files = [
        day(tmp_path, 0, [0, 5], units="hours since 2020-03-01"),
        day(tmp_path, 1, [NAT, 2], units="days since 2020-03-02 01:00"),
    ]
    for found in joined_and_appended(files, decode_times=False):
        assert found.v.units == "hours since 2020-03-01"
        np.testing.assert_array_equal(found.v, np.array([[0, 5], [np.nan, 73]]))
    assert "units" in refused(files[0], day(tmp_path, 2, [0, 1], units="hours"))
    other = day(tmp_path, 3, [0, 1], units="hours since 2020-03-01", calendar="noleap")
    assert "calendars" in refused(files[0], other)


def test_finer_durations_join_but_are_not_rounded_by_an_append(tmp_path: Path) -> None:
    first = day(tmp_path, 0, [1, 2], units="days", dtype="timedelta64[s]")
    second = day(tmp_path, 1, [1, 48], units="hours", dtype="timedelta64[us]")
    found = through(first, second)[0].v
    assert (found.units, found.attrs["dtype"]) == ("hours", "timedelta64[ns]")
    assert found.values.tolist() == [[24, 48], [1, 48]]
    options = "--var", "v", "--as", new_name()
    run(TARN, "import", "--append", first, *options)
    assert "would round" in refusal("import", "--append", second, *options)


def test_a_count_of_days_stays_integers(tmp_path: Path) -> None:
    files = [day(tmp_path, k, [k, 30], units="days") for k in range(2)]
    for found in joined_and_appended(files, decode_timedelta=False):
        assert found.v.dtype == np.int64 and found.v.values.tolist() == [[0, 30], [1, 30]]


@pytest.mark.parametrize("dtype", ["i4", "i8", "f8"])
def test_times_and_their_bounds_never_become_fractions(tmp_path: Path, dtype: str) -> None:
    files = []
    for k, clock in enumerate(["00:00", "01:00", "01:13"]):
        meaning = {"units": f"days since 2020-06-01 {clock}", "bounds": "edges"}
        variables = {"v": ("time", [1.0]), "edges": (("time", "two"), np.array([[0, 1]], dtype))}
        files.append(tmp_path / f"{k}.nc")
        xr.Dataset(variables, {"time": ("time", np.zeros(1, dtype), meaning)}).to_netcdf(files[-1])
    for found in joined_and_appended(files, decode_times=False):
        assert found.time.units == "minutes since 2020-06-01 00:00"
        assert found.time.values.tolist() == [0, 60, 73]
        assert found.edges.values.tolist() == [[0, 1440], [60, 1500], [73, 1513]]


def test_zarrs_masks_and_durations_are_marked(tmp_path: Path) -> None:
    group = zarr.open_group(tmp_path / "in.zarr")
    arrays = {"v": [True, False], "sea": [False, True], "lag": np.array([90, "NaT"], "m8[m]")}
    for name, values in arrays.items():
        group.array(name, np.asarray(values), fill_value=None).attrs["_ARRAY_DIMENSIONS"] = ["x"]
    group["v"].attrs["coordinates"] = "sea lag"
    run(TARN, "export", imported(tmp_path / "in.zarr"), tmp_path / "out.nc")
    found = xr.load_dataset(tmp_path / "out.nc", decode_timedelta=False)
    assert (~found.v).values.tolist() == found.sea.values.tolist() == [False, True]
    assert found.sea.dtype == bool and found.lag.attrs["dtype"] == "timedelta64[ns]"


def test_a_mask_takes_no_other_numbers(tmp_path: Path) -> None:
    options = "--var", "v", "--as", new_name()
    bits = np.array([0, 1], np.int8)
    run(TARN, "import", "--append", day(tmp_path, 0, bits, dtype="bool"), *options)
    run(TARN, "import", "--append", day(tmp_path, 1, bits), *options)
    assert "is a mask" in refusal("import", "--append", day(tmp_path, 2, bits * 5), *options)


@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_an_export_with_the_least_integer_among_times(tmp_path: Path, ending: str) -> None:
    name, values = new_name(), [NAT, 2**60 + 1]
    file = day(tmp_path, 0, values, units="seconds")
    run(TARN, "import", file, "--var", "v", "--as", name, "--fill", "data")
    run(TARN, "export", name, tmp_path / f"export.{ending}")
    assert "--fill data" in refused(tmp_path / f"export.{ending}")
    again, _ = through(tmp_path / f"export.{ending}", options="--fill data")
    assert again.v.values.tolist() == [values]


@pytest.mark.parametrize("seed", range(12))
def test_a_join_and_appends_store_the_same_times(tmp_path: Path, seed: int) -> None:
    draws, files = np.random.default_rng(seed), []
    minutes = np.cumsum(draws.integers(1, 3000, 4))
    for k, minute in enumerate(minutes):
        unit, length = [("days", 1440), ("hours", 60), ("minutes", 1)][draws.integers(3)]
        origin = minute if draws.integers(2) else 0
        units = f"{unit} since {np.datetime64('2020-01-01T00:00') + origin}"
        time = [(minute - origin) / length] if origin == 0 else [0]
        files.append(tmp_path / f"{k}.nc")
        netcdf(files[-1], {"time": ("time", time, {"units": units}), "v": ("time", [k], {})})
    joined, appended = joined_and_appended(files, decode_times=False)
    xr.testing.assert_identical(joined.time, appended.time)
