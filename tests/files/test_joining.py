"""Many files, joined along time."""

import subprocess
from pathlib import Path
from typing import Any

import cftime
import numpy as np
import pytest
import xarray as xr
from conftest import TARN, imported, new_name, refusal, run

UNITS = "days since 2000-01-01"


def part(times: list[float], units: str = UNITS, calendar: str = "noleap") -> xr.Dataset:
    values = np.random.default_rng(int(times[0])).uniform(0, 100, (3, len(times)))
    attributes = {"units": units, "calendar": calendar, "bounds": "edges"}
    return xr.Dataset(
        {
            "v": (("lat", "time"), values, {"units": "K"}),
            "edges": (("time", "two"), np.add.outer(times, [0, 1])),
        },
        {"time": ("time", times, attributes), "lat": [-10.0, 0.0, 10.0]},
    )


def save(folder: Path, *parts: xr.Dataset) -> list[Path]:
    files = [folder / f"part-{k}.nc" for k in range(len(parts))]
    for dataset, file in zip(parts, files, strict=True):
        dataset.to_netcdf(file)
    return files


def joined(files: list[Path]) -> xr.Dataset:
    out = files[0].with_name("out.nc")
    run(TARN, "export", imported(*files), out)
    return xr.load_dataset(out, decode_times=False)


def test_each_file_has_its_own_packing(tmp_path: Path) -> None:
    parts = [part([5, 6]), part([0, 1, 2]), part([3])]
    parts[0].v.encoding = {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -1}
    parts[1].v.encoding = {"dtype": "i4", "scale_factor": 0.01, "add_offset": 50.0, "_FillValue": 9}
    parts[2].v.encoding = {"dtype": "f4"}
    parts[0].v[0, 0] = np.nan
    files = save(tmp_path, *parts)
    expected = xr.concat([xr.load_dataset(file, decode_times=False) for file in files], "time")
    xr.testing.assert_identical(joined(files), expected.sortby("time"))


@pytest.mark.parametrize(
    "calendar", ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]
)
def test_each_file_has_its_own_time_units(tmp_path: Path, calendar: str) -> None:
    units = [
        "hours since 2100-3-1 06:00",
        "days since 1500-02-01",
        "minutes since 1900-03-01T00:00Z",
    ]
    result = joined(save(tmp_path, *(part([0, 30], text, calendar) for text in units)))
    assert result.time.units == units[1]

    def converted(times: list[int]) -> Any:
        dates = [cftime.num2date(times, units[k], calendar) for k in (1, 2, 0)]
        return cftime.date2num(np.concatenate(dates), units[1], calendar)

    np.testing.assert_allclose(result.time, converted([0, 30]), rtol=1e-15)
    np.testing.assert_allclose(result.edges[:, 1], converted([1, 31]), rtol=1e-15)


@pytest.mark.parametrize(
    ("other", "message"),
    [
        (part([2, 3]), "overlap in time"),
        (part([1]), "overlap in time"),
        (part([24], "hours since 2000-01-01"), "overlap in time"),
        (part([5], calendar="360_day"), '"noleap" and "360_day"'),
        (part([5]).isel(lat=[0, 1]), "lat=2"),
        (part([5]).transpose(), "dimensions"),
        (part([5]).assign_coords(lat=[10.0, 0.0, -10.0]), 'values of the coordinate "lat"'),
        (part([5]).drop_vars("lat"), 'only one has the coordinate "lat"'),
        (part([5]).assign(v=part([5]).v.assign_attrs(units="degC")), '"K" and "degC"'),
    ],
)
def test_a_clash_is_named(tmp_path: Path, other: xr.Dataset, message: str) -> None:
    text = refusal("import", *save(tmp_path, part([0, 2]), other), "--var", "v", "--as", "clash")
    assert message in text and "part-0.nc" in text and "part-1.nc" in text
    assert run(TARN, "ls", "clash") == ""


def test_files_need_increasing_times(tmp_path: Path) -> None:
    files = save(tmp_path, part([1, 0]), part([5]), part([7]).drop_vars("time"))
    assert "do not increase" in refusal("import", *files[:2], "--var", "v", "--as", "a")
    assert "time coordinate" in refusal("import", *files[::-1], "--var", "v", "--as", "a")


def test_the_historical_calendars_have_no_year_zero(tmp_path: Path) -> None:
    julian_days = part([2451546], "days since -4713-01-01 12:00", "standard")
    files = save(tmp_path, part([0], "days since 2000-01-01 12:00", "standard"), julian_days)
    assert list(joined(files).time) == [0, 1]


def test_units_that_name_no_day_are_not_converted(tmp_path: Path) -> None:
    files = save(tmp_path, part([0]), part([400], "days since 2000-02-29"))
    assert "lacks" in refusal("import", *files, "--var", "v", "--as", "a")


@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_names_of_stations_must_agree(tmp_path: Path, file_format: Any) -> None:
    files = [tmp_path / f"{k}.nc" for k in range(3)]
    for k, names in enumerate((["a", "bb", "c"], ["a", "bb", "c"], ["bb", "a", "c"])):
        labels = {"station": ("lat", names), "edition": ("time", [f"v{k}"])}
        part([k]).assign_coords(labels).to_netcdf(files[k], format=file_format)
    subprocess.run([TARN, "import", *files[:2], "--var", "v", "--as", new_name()], check=True)
    message = refusal("import", *files, "--var", "v", "--as", "a")
    assert 'different values of the coordinate "station"' in message
