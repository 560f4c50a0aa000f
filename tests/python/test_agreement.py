"""Labels are taken if they name the array's elements, and refused if that would be a guess."""

import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tarn
import xarray as xr
from conftest import TARN, new_name, run

DAYS, MONTHS = "days since 2000-01-01", "months since 2000-01-01"
Maker = Callable[..., tarn.Array]


@pytest.fixture
def growing(tmp_path: Path) -> Maker:
    def make(times: Any, units: str = DAYS, calendar: str = "standard") -> tarn.Array:
        name, path = new_name(), tmp_path / f"{uuid.uuid4().hex}.nc"
        time = "time", times, {"units": units, "calendar": calendar}
        xr.DataArray(np.zeros(len(times)), {"time": time}, ["time"], "v").to_netcdf(path)
        run(TARN, "import", "--append", path, "--var", "v", "--as", name)
        return tarn.open(name)

    return make


def saved(**coords: Any) -> tarn.Array:
    name = new_name()
    tarn.save(xr.DataArray(np.zeros(list(map(len, coords.values()))), list(coords.items())), name)
    return tarn.open(name)


def series(labels: Any, name: str | None = "time") -> Any:
    return pd.Series(np.arange(1.0, len(labels) + 1), pd.Index(labels).rename(name))


def dated(*times: Any) -> xr.DataArray:
    return xr.DataArray(np.ones(len(times)), {"time": list(times)}, ["time"])


def takes(array: tarn.Array, given: Any) -> bool:
    array[...] = 0
    try:
        array[...] = given
    except ValueError as error:
        assert "another coordinate" in str(error) and not array[...].any()
        return False
    assert array[...].tolist() == np.asarray(given).tolist()
    return True


def appends(array: tarn.Array, given: Any, time: Any) -> bool:
    try:
        array.append(given, {"time": [time]})
    except ValueError as error:
        assert "another coordinate" in str(error) and len(tarn.open(array.name)) == len(array)
        return False
    return True


FORMS = ["%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%dT%H:%M:%SZ", "%Y-%m-%dT%H:%M:%S.%f000"]
OTHER_FORMS = (
    "%Y/%m/%d,%Y%m%d,%Y%m%d%H,%Y-%m-%d_%H:%M:%S,%Y-%m-%d 00:00+02:00,%d %b %Y,%m/%d/%Y,%d.%m.%Y,"
    "%Y-%j,%Y%j,%HZ%d%b%Y,%Y%m%d.00,%Y-%m-%d-00000,%d-%b-%y,%m/%d/%y,%y-%m-%d,sst_%Y%m%d.nc,"
    "t=%Y-%m-%d (%a),%Y年%m月%d日,%d %b,%B %d,%b,%Y-%m,%Y_%m,%YM%m,%Y,FY%Y,day %d,"
    "%G-W%V,%Y-W%W,%Y week %U,%YQ1,JFM %Y"
).split(",")


def test_dates_as_text_are_compared(growing: Maker) -> None:
    array = growing([0.0])
    for day, form in enumerate(FORMS, 1):
        earlier, today, later = pd.date_range("1999-12-31", periods=40).strftime(form)[day:][:3]
        for wrong in dated(earlier), dated(later.encode()), series([later]), series([later], None):
            assert not appends(array, wrong, day), form
        assert appends(array, dated(today), day), form
        array = tarn.open(array.name)
    days = pd.date_range("2000-01-01", periods=len(array))
    for form in FORMS:
        assert takes(array, series(days.strftime(form), "date")), form
        for wrong in days[::-1], days.shift(1):
            assert not takes(array, series(wrong.strftime(form))), form


@pytest.mark.parametrize("step", ["D", "7D", "MS", "366D"])
def test_dates_in_other_forms_are_refused(growing: Maker, step: str) -> None:
    times = pd.date_range("2000-01-01", periods=4, freq=step)
    array, short = saved(time=times[:3]), growing([-1.0])
    digits = times.strftime("%Y%m%d").astype(int)
    for labels in *map(times.strftime, OTHER_FORMS), digits, digits.astype("Int64"):
        for given in labels[:3], labels[1:], labels[2::-1]:
            assert not takes(array, series(given)) and not takes(array, series(given, None)), given
            assert not appends(short, dated(given[0]), 0), given
    with pytest.raises(ValueError, match=r"pd\.to_datetime.*np\.asarray"):
        array[...] = series(digits[:3])
    assert takes(array, series(pd.to_datetime(digits[:3], format="%Y%m%d")))
    written = times.strftime("%m/%d/%Y")
    array = saved(time=list(written[:3]))
    assert takes(array, series(written[:3]))
    assert not any(takes(array, series(one)) for one in (written[1:], times[:3], times[1:]))


@pytest.mark.parametrize(
    "times, units, calendar, right, wrong",
    [
        ([58.0, 59], DAYS, "360_day", "2000-02-30", "2000-03-01"),
        ([58.0, 59], DAYS, "noleap", "2000-03-01", "2000-02-29"),
        ([15.5, 45.5], DAYS, "standard", pd.Period("2000-02"), pd.Period("2000-03")),
        ([182.0, 548], DAYS, "standard", pd.Period("2001"), pd.Period("2002")),
        ([0.5, 1.5], MONTHS, "standard", "2000-02-15", "2000-01-15"),
        ([0.5, 1.5], MONTHS, "standard", pd.Timestamp("2000-02-15"), pd.Timestamp("2000-03-15")),
        (
            np.array([9000, 9000 + 1 / 24], "f4"),
            DAYS,
            "standard",
            "2024-08-22 01:00",
            "2024-08-22 02:00",
        ),
        ([0.5, 1.5], DAYS, "standard", pd.Timestamp("2000-01-02"), pd.Timestamp("2000-01-03")),
        ([0.5, 1.5], DAYS, "standard", pd.Timestamp("2000-01-02"), pd.Timestamp("2000-01-02 06")),
        ([0, 1], DAYS, "standard", pd.Timestamp("2000-01-02 12"), pd.Timestamp("2000-01-01 12")),
        ([1.0, 1.5], DAYS, "standard", pd.Timestamp("2000-01-02 12"), pd.Timestamp("2000-01-02")),
        ([44.0, 45], DAYS, "standard", pd.Timestamp("2000-02-15"), pd.Timestamp("2000-02-01")),
        ([15.5, 45.5], DAYS, "standard", pd.Timestamp("2000-02-01"), pd.Timestamp("2000-02-03")),
    ],
)
def test_an_append_is_of_its_own_date(
    growing: Maker, times: Any, units: str, calendar: str, right: Any, wrong: Any
) -> None:
    array = growing(times[:1], units, calendar)
    assert not appends(array, dated(wrong), times[1])
    assert appends(array, dated(right), times[1])


@pytest.mark.parametrize("year", [2000, 2002, 2006])
@pytest.mark.parametrize("step", ["W-THU", "W-SUN"])
def test_a_week_is_not_taken_for_its_neighbour(year: int, step: str) -> None:
    times = pd.date_range(f"{year}-03-01", periods=4, freq=step)
    array, periods = saved(time=times[1:3]), times.to_period("W")
    assert takes(array, series(periods[1:3]))
    assert not takes(array, series(periods[:2])) and not takes(array, series(periods[2:]))


def test_quarters(growing: Maker) -> None:
    array = saved(time=pd.to_datetime(["2000-01-15", "2000-04-15"]))
    quarters = pd.period_range("2000Q1", periods=3, freq="Q")
    assert takes(array, series(quarters[:2])) and not takes(array, series(quarters[1::-1]))
    array = growing([0.0])
    assert not appends(array, dated(quarters[2]), 91) and appends(array, dated(quarters[1]), 91)


def test_years_fit_their_middles() -> None:
    array = saved(time=pd.to_datetime(["2000-07-02", "2001-07-02"]))
    for right in ["2000-01-01", "2001-01-01"], ["2000-12-31", "2001-12-31"]:
        assert takes(array, series(pd.to_datetime(right)))
    for wrong in ["2001-01-01", "2002-01-01"], ["2000-02-01", "2001-02-01"]:
        assert not takes(array, series(pd.to_datetime(wrong)))
    assert not takes(array, series(["2000-01", "2001-02"], "water_year"))
    assert not takes(array, series(["2001-02", "2000-01"], "water_year"))


def test_an_array_whose_dates_are_text() -> None:
    array = tarn.create(new_name(), 1, dims=["time"], growing=True)
    run(TARN, "set", array.name, "--coordinate", "time", "--text", "2000-01-01")
    array = tarn.open(array.name)
    assert not appends(array, dated(pd.Timestamp("2000-01-03")), "2000-01-02")
    assert not appends(array, dated("2000/01/03"), "2000-01-02")
    assert appends(array, dated("2000-01-02T00:00"), "2000-01-02")


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_dates_fit_the_stamps_of_their_days_and_months(growing: Maker, calendar: str) -> None:
    daily, monthly = (growing(times, DAYS, calendar) for times in ([0.5, 1.5], [15.5, 45]))
    days = pd.date_range("2000-01-01", periods=2)
    starts, ends = (pd.to_datetime([f"2000-01-{a}", f"2000-02-{b}"]) for a, b in [(1, 1), (31, 29)])
    for right in days, days.date, days.strftime("%F %T"):
        assert takes(daily, series(right))
    assert takes(monthly, series(starts))
    assert calendar == "noleap" or takes(monthly, series(ends))
    for wrong in days[::-1], days.shift(1), days + pd.Timedelta(hours=6):
        assert not takes(daily, series(wrong))
    for wrong in starts[::-1], starts - pd.Timedelta(days=1), days:
        assert not takes(monthly, series(wrong))
    assert not takes(daily, dated(*days))  # As in xarray.


def test_bands_that_pandas_has_grouped_by() -> None:
    table = pd.DataFrame({"lat": [-3.0, 4, 18], "lon": [1.0, 12, 23], "v": [1.0, 2, 3]})
    rising, falling = saved(lat=[-5.0, 5, 15]), saved(lat=[15.0, 5, -5])
    means = table.groupby(pd.cut(table.lat, [-10, 0, 10, 20]), observed=True).v.mean()
    assert takes(rising, means) and takes(falling, means[::-1])
    assert not takes(falling, means)
    assert takes(saved(lat=[0.0, 10, 20]), means) and not takes(saved(lat=[-10.0, 0, 10]), means)
    assert not takes(rising, table.groupby(table.lat // 10 * 10).v.mean())
    assert not takes(saved(lat=[5.0, 15, 25]), table.groupby(table.lat // 10 * 10).v.mean())
    assert not takes(rising, table.groupby(table.lat // 10).v.mean())
    assert not takes(saved(lat=[10.0, 20, 30]), series([1.0, 2, 3], "lat"))
    assert not takes(saved(station=[10, 20, 30]), series([1, 2, 3], "station"))
    grid = (
        table.groupby([table.lat // 10 * 10 + 5, table.lon // 10 * 10 + 5])
        .v.mean()
        .unstack(fill_value=0)
    )
    assert takes(saved(lat=[-5, 5, 15], lon=[5, 15, 25]), grid)


THREE_DAYS = pd.date_range("2001-03-05", periods=3)
THREE_MONTHS = pd.date_range("2001-04-01", periods=3, freq="MS")
THREE_HOURS = pd.date_range("2001-03-05 06:00", periods=3, freq="90min")


@pytest.mark.parametrize(
    "dim, axis, others",
    [
        ("time", THREE_DAYS, [["day 5", "day 6", "day 7"], [64.0, 65, 66], ["c", "b", "a"]]),
        ("time", THREE_DAYS, [pd.to_timedelta([1, 2, 3], "D"), THREE_DAYS[:2].insert(2, pd.NaT)]),
        ("time", THREE_MONTHS, [[4.0, 5, 6], [1, 2, 3]]),
        ("time", THREE_HOURS, [["06:00", "07:30", "09:00"], THREE_HOURS.time]),
        ("time", [0, 1, 2], [THREE_DAYS, ["low", "middle", "high"], [2, 0, 1]]),
        ("year", [2001], [THREE_DAYS[:1], [2002]]),
        ("month", [4, 5, 6], [["Apr", "May", "Jun"], ["Apr", "Jun", "May"], [5]]),
        ("level", [1000, 850], [["1000 hPa", "850 hPa"], [850, 1000], [1000, np.nan]]),
        ("hour", [1, 2, 3], [[0, 1, 2], pd.RangeIndex(3, 0, -1), THREE_HOURS.time]),
        ("lat", [10.0, 20], [["10N", "20N"], ["10S", "20S"], ["10", "20"], [1.0, 2]]),
        ("lat", [15.0, 25], [pd.interval_range(40, 60, 2), pd.array([15.5, 25], "Float64")]),
        ("lat", [15.0, 25], [pd.interval_range(THREE_DAYS[0], periods=2)]),
        ("year", [2001, 2002], [pd.to_datetime(["2001-01-01", None]), pd.array([2001, None])]),
        ("station", ["Oslo", "Bergen"], [["Paris", "Rome"], ["Oslo", None], [1, 0]]),
        ("dim_0", [7, 9], [[9, 7], ["run 7", "run 9"]]),
    ],
)
def test_a_tables_labels_must_name_the_elements(dim: str, axis: Any, others: Any) -> None:
    array = saved(**{dim: axis})
    for name in dim, "other", None:
        assert takes(array, series(axis, name)), name
        for labels in others:
            assert not takes(array, series(labels, name)), (name, labels)
    assert takes(array, series(others[0]).reset_index(drop=True))
    assert takes(array, np.asarray(series(others[0])))


def test_numbers_of_any_type_name_the_elements() -> None:
    array = saved(lat=[15.0, 25])
    for labels in [15, 25], pd.array([15, 25], "Float64"), pd.interval_range(10, 30, 2):
        assert takes(array, series(labels, None))


def test_rows_numbers_that_could_be_labels_are_refused() -> None:
    assert not takes(saved(level=[2, 1, 0]), pd.Series([1.0, 2, 3]))


def test_an_index_of_several_levels_needs_one_that_names_the_elements() -> None:
    months = pd.date_range("2000-11-01", periods=3, freq="MS", name="time")
    array = saved(time=months)
    for names in [None, None], ["time", "time"], ["year", "month"]:
        for level, is_taken in (months, True), (months[::-1], False), (months.month, False):
            index = pd.MultiIndex.from_arrays([months.year, level], names=names)
            assert takes(array, pd.Series([1.0, 2, 3], index)) == is_taken, index


def by_levels(**levels: Any) -> Any:
    return pd.DataFrame({**levels, "v": [1.0, 2, 3]}).set_index(list(levels)).v


def test_no_level_may_contradict_the_coordinate_of_its_name() -> None:
    array, rising, falling = saved(level=[1, 2, 3]), [1, 2, 3], [3, 2, 1]
    assert takes(array, by_levels(rank=falling, level=rising))
    for wrong in falling, [3, 3, 3]:
        assert not takes(array, by_levels(rank=rising, level=wrong))
    assert not takes(saved(time=THREE_DAYS), by_levels(start=THREE_DAYS, time=THREE_DAYS.shift(1)))
    coords = {"station": rising, "code": ("station", falling), "region": ("station", [7, 7, 8])}
    tarn.save(xr.DataArray(np.zeros(3), coords, ["station"]), name := new_name())
    assert takes(tarn.open(name), series(falling, "code"))
    assert not takes(tarn.open(name), series(falling, "station"))
    assert not takes(tarn.open(name), by_levels(region=[7, 7, 8], site=[2, 1, 3]))


def test_a_level_says_which_axis_a_series_lies_along() -> None:
    array = saved(time=THREE_DAYS, y=[0, 1, 2], lead=[0, 1, 2])
    for given, axis in [
        (by_levels(y=[0, 1, 2], town=list("abc")), 1),
        (by_levels(day=THREE_DAYS, observer=list("abc")), 0),
        (series([0, 1, 2], "time"), 0),
    ]:
        array[...] = given
        assert (np.moveaxis(array[...], axis, -1) == given.values).all()


def test_labels_named_as_the_dates_do_not_move_to_an_axis_that_has_none() -> None:
    tarn.save(xr.DataArray(np.eye(3), {"time": THREE_DAYS}, ["time", "lead"]), name := new_name())
    for array in tarn.open(name), tarn.create(new_name(), (3, 3), dims=["time", "lead"]):
        with pytest.raises(ValueError, match="to dates"):
            array[...] = series(THREE_DAYS.strftime("%d/%m/%y"))


def test_an_axis_of_another_name_must_have_the_same_labels() -> None:
    array = saved(run=[1], level=[500, 850, 1000])
    for levels, is_taken in ([500, 850, 1000], True), ([1000, 850, 700], False):
        assert takes(array, [xr.DataArray([1.0, 2, 3], {"plev": levels})]) == is_taken


def test_numbers_that_are_named_as_the_dates_keep_their_axis() -> None:
    tarn.save(xr.DataArray(np.eye(3), {"time": THREE_DAYS}, ["time", "x"]), name := new_name())
    columns = pd.Index([20010305, 20010306, 20010307], name="time")
    assert not takes(tarn.open(name), pd.DataFrame(np.tri(3), columns=columns))


def test_labels_that_nothing_contradicts_or_that_another_coordinate_has() -> None:
    assert takes(tarn.create(new_name(), 2, dims=["time"]), series(["day 2", "day 1"]))
    name, coords = new_name(), {"station": [7, 9], "town": ("station", ["Oslo", "Bergen"])}
    tarn.save(xr.DataArray(np.zeros(2), coords, ["station"]), name)
    for index in "station", "town", None:
        assert takes(tarn.open(name), series(["Oslo", "Bergen"], index))
        assert not takes(tarn.open(name), series(["Oslo", "Rome"], index))


@pytest.mark.parametrize("levels", [[850, 500], [8.5, 0.5], [850, 0.5]])
def test_numbers_that_pandas_holds_as_objects(levels: list[float]) -> None:
    table = series([*levels, "All"], "level").drop("All")
    assert table.index.dtype == object
    assert takes(saved(level=levels), table)
    assert not takes(saved(level=levels), table.iloc[::-1])


def test_an_appended_table_must_name_its_step(growing: Maker) -> None:
    array = growing([3.0])
    for wrong in series(["tomorrow"]), series([9]), series(["day 5"]):
        assert not appends(array, wrong, 4)
    for day, right in enumerate([series([4]), pd.Series([1.0]), series(["2000-01-07"])], 4):
        assert appends(tarn.open(array.name), right, day)


def test_years_keep_their_order_and_hours_their_axis() -> None:
    array = saved(time=pd.to_datetime(["2000-07-01", "2001-07-01"]), hour=[0, 12])
    with pytest.raises(ValueError, match="another coordinate 'time'"):
        array[:, 0] = series([2001, 2000])
    hours = pd.Index(["0000", "1200"], name="time")
    assert not takes(array, pd.DataFrame([[1.0, 2], [3, 4]], columns=hours))
    assert takes(array, pd.DataFrame([[1.0, 2], [3, 4]], columns=hours.astype(int) // 100))
    leads = pd.to_timedelta([0, 6], "h").rename("lead_time")
    array = tarn.create(new_name(), (2, 2), dims=("lead_time", "month"))
    array[...] = pd.DataFrame([[1.0, 2], [3, 4]], columns=leads)
    assert array[...].tolist() == [[1, 3], [2, 4]]


@pytest.mark.parametrize(
    "units, same, other",
    [("psu", "PSU", "g/kg"), ("mgC m-3 psu", "mgC m-3 PSU", "MgC m-3 psu"), ("mW", "mW", "MW")],
)
def test_case_counts_only_where_it_makes_another_unit(
    growing: Maker, units: str, same: str, other: str
) -> None:
    array = growing([0.0])
    run(TARN, "set", array.name, f"units={units}")
    array = tarn.open(array.name)
    with pytest.raises(ValueError, match="units"):
        array.append(dated(1).assign_attrs(units=other), {"time": [1]})
    assert appends(array, dated(1).assign_attrs(units=same), 1)
