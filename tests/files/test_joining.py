"""Many files, joined along time."""

from pathlib import Path
from typing import Any

import cftime
import numpy as np
import pytest
import xarray as xr
from conftest import TARN, imported, new_name, refusal, run
from samples import Given, netcdf, refused, through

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
    run(TARN, "export", imported(*files), out, "--overwrite")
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
    assert result.time.units == "minutes since 1500-02-01"

    def converted(times: list[int]) -> Any:
        dates = [cftime.num2date(times, units[k], calendar) for k in (1, 2, 0)]
        return cftime.date2num(np.concatenate(dates), result.time.units, calendar)

    np.testing.assert_array_equal(result.time, converted([0, 30]))
    np.testing.assert_array_equal(result.edges[:, 1], converted([1, 31]))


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
    result = joined(files[1::-1])
    assert (list(result.station), list(result.edition)) == (["a", "bb", "c"], ["v0", "v1"])
    message = refusal("import", *files, "--var", "v", "--as", "a")
    assert 'different values of the coordinate "station"' in message


def day(folder: Path, number: int, attributes: dict[str, Any], **more: Given) -> Path:
    variables = {
        "v": ("time x", [[1.0, 2]], attributes),
        "time": ("time", [number], {"units": UNITS}),
    }
    return netcdf(folder / f"{number}.nc", variables | more)


@pytest.mark.parametrize("own", ["none", "same", "days"])
def test_bounds_have_the_calendar_and_origin_of_their_times(tmp_path: Path, own: str) -> None:
    files = []
    for year in (2001, 2000):
        units = f"days since {year}-01-01"
        time = {"units": units, "calendar": "360_day", "bounds": "/edges"}
        edges = {"none": {}, "same": {"units": units}, "days": {"units": "days"}}[own]
        files.append(
            day(tmp_path, year, {}, time=("time", [15], time), edges=("time n", [[0, 30]], edges))
        )
    result = through(*files)[0]
    assert result.edges.values.tolist() == [[0, 30], [360, 390]]
    assert xr.decode_cf(result).edges.values[1, 1] == cftime.Datetime360Day(2001, 2, 1)


def test_whole_times_stay_exact(tmp_path: Path) -> None:
    files = [
        day(tmp_path, k, {}, time=("time", [1], {"units": f"nanoseconds since {origin}"}))
        for k, origin in enumerate(["1970-01-01", "2024-01-01 00:00:00.5"])
    ]
    assert through(*files)[0].time.values.tolist() == [1, 1704067200500000001]


@pytest.mark.parametrize("unit, per_day", [("hours", 24), ("days", 1)])
def test_the_rounding_of_float_days_is_not_kept(tmp_path: Path, unit: str, per_day: int) -> None:
    hours = np.arange(48, 96)
    later = part([*(36500 + hours / 24), 36505 + 1e-10], "days since 1900-01-01")
    times = joined(save(tmp_path, part([0], f"{unit} since 2000-01-01"), later)).time.values
    assert times[1:-1].tolist() == (hours * per_day / 24).tolist()
    assert times[-1] > 5 * per_day


def test_an_instant_has_one_number_whatever_its_file(tmp_path: Path) -> None:
    steps = np.arange(144)
    days, minutes = ((18250 * 144 + steps) / 144).tolist(), (steps * 10).tolist()
    old, new = "days since 1970-01-01", "minutes since 2020-01-01"
    files = save(tmp_path, part(days[:20], old), part(minutes[20:], new))
    times = joined(files).time
    assert times.units == "minutes since 1970-01-01"
    assert times.values.tolist() == (18250 * 1440 + steps * 10).tolist()
    for k in range(1, 8):
        files = save(tmp_path, part(days[: k + 1], old), part(minutes[k:], new))
        assert "overlap in time" in refusal("import", *files, "--var", "v", "--as", new_name())


def test_an_export_shares_only_the_same_times(tmp_path: Path) -> None:
    def exported(*times: tuple[str, str]) -> list[Any]:
        files = save(tmp_path, *(part([0, 1], *one) for one in times))
        names = [f"{new_name()}{k}" for k in range(len(files))]
        for name, file in zip(names, files):
            run(TARN, "import", file, "--var", "v", "--as", name)
        return ["export", *names, tmp_path / "out.nc", "--overwrite"]

    early, real = "days since 1500-01-01", "proleptic_gregorian"
    run(TARN, *exported((UNITS, "standard"), ("days since 2000-1-1 00:00", real)))
    for pair in [
        ((UNITS, "standard"), (UNITS, "noleap")),
        ((UNITS, "standard"), ("days since 2000-01-02", "standard")),
        ((UNITS, "standard"), ("hours since 2000-01-01", "standard")),
        ((early, "standard"), (early, real)),
    ]:
        assert "another coordinate" in refusal(*exported(*pair))


def mapping(meridian: Any, **more: str) -> Given:
    return "", 0, {"grid_mapping_name": "mercator", "longitude_of_origin": meridian, **more}


@pytest.mark.parametrize("name", ["crs", "projection"])
def test_projections_must_agree(tmp_path: Path, name: str) -> None:
    files = [
        day(tmp_path, 0, {"grid_mapping": "crs"}, crs=mapping(9.1, crs_wkt="one wording")),
        day(tmp_path, 1, {"grid_mapping": "crs"}, crs=mapping(np.float32(9.1), crs_wkt="another")),
        day(tmp_path, 2, {"grid_mapping": name}, **{name: mapping(15.0)}),
        day(tmp_path, 3, {}),
    ]
    result, warnings = through(*files[:2])
    assert (result.v.grid_mapping, warnings) == ("crs", "")
    assert 'longitude_of_origin "9.1" and "15"' in refused(*files[:3])
    assert "longitude_of_origin" in refused(files[3], files[0], files[2])


@pytest.mark.parametrize(
    ("first", "second", "message"),
    [
        (("", "Oslo", {}), ("", "Bergen", {}), 'coordinate "place"'),
        (("", 2.0, {}), ("", 10.0, {}), 'coordinate "place"'),
        (("x", [1, 2], {"positive": "up"}), ("x", [1, 2], {"positive": "down"}), "positive"),
    ],
)
def test_places_must_agree(tmp_path: Path, first: Given, second: Given, message: str) -> None:
    files = [
        day(tmp_path, 0, {}),
        day(tmp_path, 1, {"coordinates": "place"}, place=first),
        day(tmp_path, 2, {"coordinates": "place"}, place=second),
    ]
    assert message in refused(*files[1:]) and message in refused(*files)
    assert '"place" was not kept' in through(*files[:2])[1]


@pytest.mark.parametrize(
    ("key", "values"),
    [
        ("standard_name", ["air_temperature", "surface_temperature"]),
        ("flag_meanings", ["land sea", "sea land"]),
        ("calendar", ["noleap", "julian"]),
    ],
)
def test_meanings_must_agree(tmp_path: Path, key: str, values: list[str]) -> None:
    files = [day(tmp_path, k, {"units": UNITS, key: value}) for k, value in enumerate(values)]
    assert key in refused(*files)


def test_ancillary_variables_are_joined_or_dropped(tmp_path: Path) -> None:
    names = {"ancillary_variables": "error count"}
    result, warnings = through(
        *(
            day(tmp_path, k, names, error=("time x", [[k, k]], {}), count=("x", [k, k], {}))
            for k in (1, 0)
        )
    )
    assert result.v.ancillary_variables == "error" and '"count" was not kept' in warnings
    assert result.error.values.tolist() == [[0, 0], [1, 1]]


@pytest.mark.parametrize("dtype", ["U", "S", "O"])
def test_names_of_stations_must_agree_in_zarr(tmp_path: Path, dtype: str) -> None:
    stores = [tmp_path / f"{k}.zarr" for k in range(3)]
    for k, names in enumerate((["a", "bb", "c"], ["a", "bb", "c"], ["a", "c", "bb"])):
        dataset = part([k]).assign_coords(lat=np.array(names, dtype))
        dataset.to_zarr(stores[k], encoding={"lat": {"chunks": k + 1}})
    assert through(*stores[:2])[0].v.shape == (3, 2)
    assert 'different values of the coordinate "lat"' in refused(*stores)


def test_text_is_compared_across_formats(tmp_path: Path) -> None:
    names = np.array(["Tromsø", "東京", "\U0001f30d"])
    part([0]).assign_coords(lat=names).to_zarr(tmp_path / "0.zarr")
    part([1]).assign_coords(lat=names).to_netcdf(tmp_path / "1.nc")
    assert through(tmp_path / "0.zarr", tmp_path / "1.nc")[0].v.shape == (3, 2)


@pytest.mark.parametrize("counter", [{}, {"t": ("t", [0.0], {"axis": "T"})}])
def test_times_in_another_coordinate(tmp_path: Path, counter: dict[str, Given]) -> None:
    """As WRF and NEMO write them."""
    files = []
    for k in (1, 0):
        variables: dict[str, Given] = {
            "v": ("t x", [[k, k]], {"coordinates": "XTIME"}),
            "XTIME": ("t", [180.0 * k], {"units": "minutes since 2019-12-31 00:00:00"}),
        }
        files.append(netcdf(tmp_path / f"{k}.nc", variables | counter))
    result, warnings = through(*files)
    assert (result.v.values.tolist(), list(result.XTIME), warnings) == (
        [[0, 0], [1, 1]],
        [0, 180],
        "",
    )
    assert "overlap in time" in refused(files[0], files[0])


def test_old_and_new_era5(tmp_path: Path) -> None:
    hours = {"units": "hours since 1900-01-01 00:00:00.0", "calendar": "gregorian"}
    seconds = {"units": "seconds since 1970-01-01", "calendar": "proleptic_gregorian"}
    old: dict[str, Given] = {
        "v": ("time", [1.0], {"units": "m s**-1", "standard_name": "eastward_wind"}),
        "time": ("time", [1086960], hours),
    }
    new: dict[str, Given] = {
        "v": ("valid_time", [2.0], {"units": "m/s", "standard_name": "unknown"}),
        "valid_time": ("valid_time", [1704070800], seconds),
    }
    result = through(netcdf(tmp_path / "new.nc", new), netcdf(tmp_path / "old.nc", old))[0]
    assert (list(result.time), list(result.v)) == ([1086960, 1086961], [1, 2])
    assert (result.time.calendar, result.v.units) == ("gregorian", "m s**-1")


def test_the_gregorian_calendars_differ_before_the_reform(tmp_path: Path) -> None:
    early = part([0], "days since 1500-01-01", "proleptic_gregorian")
    assert "before 1582-10-15" in refused(*save(tmp_path, part([0], calendar="standard"), early))


@pytest.mark.parametrize(
    ("calendar", "later", "times", "expected"),
    [
        ("360_day", "months since 2001-01-01", [0.5, 1], [12.5, 13]),
        ("360_day", "days since 2001-01-01", [15], [12.5]),
        ("standard", "months since 2001-03", [0.5], [14.5]),
        ("standard", "years since 2001-01-01", [0, 1], [12, 24]),
        ("noleap", "weeks since 2000-02-01", [4], [2]),
        ("standard", "days since 2000-02-01", [29], [2]),
        ("standard", "days since 2000-02-01", [28], None),
    ],
)
def test_months(
    tmp_path: Path, calendar: str, later: str, times: list[float], expected: Any
) -> None:
    parts = part([0], "months since 2000-01-01", calendar), part(times, later, calendar)
    files = save(tmp_path, *(dataset.drop_vars("edges") for dataset in parts))
    if expected is None:
        assert "months differ in length" in refused(*files)
    else:
        assert list(joined(files).time) == list(joined(files[::-1]).time) == [0, *expected]


@pytest.mark.parametrize(
    ("first", "second", "agree"),
    [
        ("K", "kelvin", True),
        ("kg m-2 s-1", "kg/m2/s", True),
        ("hPa", "millibar", True),
        ("kg/kg", "kg kg-1", True),
        ("kg kg-1", "mol mol-1", False),
        ("hPa", "Pa", False),
        ("s", "Hz", False),
        ("psu", "furlongs per", False),
    ],
)
def test_units_may_be_spelt_differently(
    tmp_path: Path, first: str, second: str, agree: bool
) -> None:
    files = day(tmp_path, 0, {"units": first}), day(tmp_path, 1, {"units": second})
    assert through(*files)[0].v.units == first if agree else "units" in refused(*files)


def test_appending_equals_joining(tmp_path: Path) -> None:
    parts = [
        part([0, 1]),
        part([48], "hours since 2000-01-01"),
        part([0, 1], "days since 2000-02-01"),
    ]
    parts[1]["edges"] = parts[1].edges.copy(data=[[48, 72]])
    files, name = save(tmp_path, *(dataset.transpose("time", ...) for dataset in parts)), new_name()
    for file in files:
        run(TARN, "import", "--append", file, "--var", "v", "--as", name)

    late = part([90]).transpose("time", ...)
    for message, dataset in {
        "32 would follow 32": part([32]).transpose("time", ...),
        'values of the coordinate "lat"': late.assign_coords(lat=[1.0, 2, 3]),
        'coordinate "edges"': late.drop_vars("edges"),
        "would round": part([90.5]).transpose("time", ...),
        "(lat, time)": part([90]),
    }.items():
        dataset.to_netcdf(tmp_path / "bad.nc")
        said = refusal("import", "--append", tmp_path / "bad.nc", "--var", "v", "--as", name)
        assert message in said and "Nothing was imported" in said
    run(TARN, "export", name, tmp_path / "grown.nc")
    xr.testing.assert_equal(
        xr.load_dataset(tmp_path / "grown.nc", decode_times=False), joined(files)
    )


def test_an_append_keeps_the_attributes_of_the_first_file(tmp_path: Path) -> None:
    first, second = (part([day]).transpose("time", ...) for day in (0, 1))
    first.attrs, second.attrs = {"license": "CC BY 4.0"}, {}
    name = new_name()
    for file in save(tmp_path, first, second):
        run(TARN, "import", "--append", file, "--var", "v", "--as", name)
    run(TARN, "export", name, tmp_path / "grown.nc")
    assert xr.load_dataset(tmp_path / "grown.nc").license == "CC BY 4.0"


def maps(days: int = 3) -> xr.Dataset:
    latitudes = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(8)[0]))
    times = np.datetime64("2020-01-01T06", "ns") + np.arange(days) * np.timedelta64(1, "D")
    values = np.arange(days * 8.0).reshape(days, 8)
    return xr.Dataset({"v": (("time", "lat"), values)}, {"time": times, "lat": latitudes})


def exported_whole(name: str, folder: Path) -> xr.Dataset:
    run(TARN, "export", name, folder / "out.nc", "--overwrite")
    return xr.load_dataset(folder / "out.nc")


@pytest.mark.parametrize("dtype, noise", [("f8", 1e-13), ("f4", 8e-6)])
def test_a_grid_may_be_rounded_differently(tmp_path: Path, dtype: str, noise: float) -> None:
    whole = maps().assign_coords(lat=lambda all: all.lat.astype(dtype))
    first, later = whole.isel(time=[0]), whole.isel(time=[1, 2])
    near, far = (later.assign_coords(lat=later.lat + shift) for shift in (noise, noise * 1e4))
    assert not near.lat.equals(first.lat)
    assert exported_whole(imported(*save(tmp_path, first, near)), tmp_path).equals(whole)
    assert '"lat", by up to' in refused(*save(tmp_path, first, far))


@pytest.mark.parametrize("is_single", [True, False])
@pytest.mark.parametrize("form", [None, "%Y-%m-%dT%H:%M", "%Y-%m-%d_%H:%M:%S"])
def test_times_may_be_single_or_text(tmp_path: Path, is_single: bool, form: str | None) -> None:
    whole = given = maps()
    if form:
        given = whole.assign_coords(time=whole.time.dt.strftime(form).values)
    files = save(tmp_path, *(given.isel(time=k if is_single else [k]) for k in (2, 0, 1)))
    assert exported_whole(imported(*files), tmp_path).equals(whole)
    name = new_name()
    for file in *files[1:], files[0]:
        run(TARN, "import", "--append", file, "--var", "v", "--as", name)
    assert exported_whole(name, tmp_path).equals(whole)
    assert "overlap in time" in refused(*save(tmp_path, given.isel(time=0), given.isel(time=0)))


def test_a_forecasts_steps_join_along_the_time_that_they_are_for(tmp_path: Path) -> None:
    whole = maps().rename(time="valid_time")
    start = whole.valid_time.values[0]
    whole = whole.assign_coords(time=start, step=whole.valid_time - start)
    whole.step.attrs["standard_name"] = "forecast_period"
    files = save(tmp_path, *(whole.isel(valid_time=k) for k in range(3)))
    found = exported_whole(imported(*files), tmp_path)
    assert found.v.variable.equals(whole.v.variable) and (found.time == start).all()
    assert found.valid_time.variable.equals(whole.valid_time.variable) and found.step.size == 3


def test_all_variables_come_in_and_go_out_together(tmp_path: Path) -> None:
    whole = part([0, 1, 2]).assign(w=lambda all: -all.v)
    files = save(tmp_path, whole.isel(time=[0]), whole.isel(time=[1, 2]))
    prefix = f"{new_name()}/"
    assert run(TARN, "import", *files, "--as", prefix).count("Imported") == 2
    run(TARN, "export", prefix, tmp_path / "out.nc")
    assert xr.load_dataset(tmp_path / "out.nc", decode_times=False).equals(whole)
    run(TARN, "rm", f"{prefix}v")
    assert "already exists" in refusal("import", *files, "--as", prefix)
    assert f"{prefix}v" not in run(TARN, "ls", prefix)
    assert "--var is required" in refusal("import", *files, "--as", "plain")
