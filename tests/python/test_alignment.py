"""A write goes to the cells that its values and masks name, with its very numbers, or is refused."""

from typing import Any

import cftime
import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name


def stored(data: xr.DataArray) -> tarn.Array:
    name = new_name()
    tarn.save(data, name)
    return tarn.open(name)


def series(value: float, numbers: Any, **attributes: str) -> xr.DataArray:
    return xr.DataArray(np.full(3, value), {"time": ("time", numbers, attributes)}, "time")


def forms_of(data: xr.DataArray) -> list[Any]:
    """In memory, stored and computed, with times as numbers and as dates."""
    array = stored(data)
    return [
        data,
        xr.decode_cf(data.to_dataset(name="v"), decode_timedelta=True).v,
        array,
        tarn.open_dataarray(array.name, decode_timedelta=True) + 0,
        tarn.open_dataarray(array.name, decode_times=False, decode_timedelta=False) + 0,
    ]


DAYS = {"units": "days since 2000-01-01"}


@pytest.mark.parametrize(
    "own, numbers, attributes, are_same",
    [
        (DAYS, [0, 1, 2], DAYS, True),
        (DAYS, [24, 48, 72], {"units": "hours since 1999-12-31"}, True),
        (DAYS, [0.0, 1, 2], {**DAYS, "calendar": "proleptic_gregorian"}, True),
        (DAYS, [0, 1, 2], {"units": "days since 1990-01-01"}, False),
        (DAYS, [0, 1, 2], {"units": "hours since 2000-01-01"}, False),
        (DAYS, [0, 1, 2], {**DAYS, "calendar": "360_day"}, False),
        (DAYS, [2, 1, 0], DAYS, False),
        ({**DAYS, "calendar": "noleap"}, [0, 1, 2], {**DAYS, "calendar": "365_day"}, True),
        ({"units": "days"}, [0, 24, 48], {"units": "hours"}, True),
        ({"units": "days"}, [0, 1, 2], {"units": "hours"}, False),
        ({"units": "degrees_north"}, [0, 1, 2], {"units": "degree_N"}, True),
    ],
)
def test_coordinates_are_compared_decoded(
    own: Any, numbers: Any, attributes: Any, are_same: bool
) -> None:
    target = stored(series(0, [0, 1, 2], **own))
    for given in forms_of(series(1, numbers, **attributes)):
        writes = [(..., given)] + ([] if isinstance(given, tarn.Array) else [(given > 0, 1)])
        for key, value in writes:
            target[...] = 0
            if are_same:
                target[key] = value
            else:
                with pytest.raises(ValueError, match="another coordinate 'time'"):
                    target[key] = value
            assert list(target[...]) == [are_same] * 3


def test_dates_of_another_class_are_the_same() -> None:
    target = stored(series(0, [0, 1, 2], **DAYS))
    target[...] = series(1, [cftime.DatetimeGregorian(2000, 1, day) for day in (1, 2, 3)])
    assert list(target[...]) == [1, 1, 1]


def test_a_mask_is_checked_along_each_of_its_axes() -> None:
    plain = xr.DataArray(np.arange(6.0).reshape(2, 3), {"y": [5, 6], "x": ["a", "b", "c"]})
    array, mask = stored(plain), plain > 3
    assert list(array[mask.T]) == [4, 5]
    assert array[:, mask[1]].tolist() == [[1, 2], [4, 5]]
    for key in (mask[::-1], mask[:, ::-1].T, (0, mask[1, ::-1]), (..., mask[1, ::-1])):
        with pytest.raises(ValueError, match="another coordinate"):
            array[key]
        with pytest.raises(ValueError, match="another coordinate"):
            array[key] = -1
    np.testing.assert_array_equal(array[...], plain)


def test_a_list_of_large_integers_is_exact() -> None:
    array = tarn.create(new_name(), (2, 2), "uint64")
    given: Any
    for given in (
        [[2**63 + 1, 5], [0, 1]],
        ([2**53 + 1, 0.0], (2**64 - 1, 1)),
        [np.array([2**63 + 1, 2], "u8"), np.array([2**62 + 1, 3], "i8")],
    ):
        array[...] = given
        assert array[...].tolist() == [[int(one) for one in row] for row in given]
    for given in ([2**63 + 1, -1], [2**63 + 1, 0.5], [2.0**64, 0]):
        with pytest.raises(ValueError, match="would change"):
            array[0] = given


def test_every_variable_of_a_dataset_is_saved() -> None:
    plain = xr.Dataset(
        {
            "a": ("y", [1.0, 2], {"climatology": "a of b"}),
            "b": ("y", [3.0, 4], {"climatology": "see a", "grid_mapping": "crs"}),
            "y_bounds": (("y", "side"), [[0.0, 1], [1, 2]]),
            "crs": ((), 0),
        },
        {"y": ("y", [0.5, 1.5], {"bounds": "y_bounds"}), "unused": [7, 8, 9], "height": 2.0},
    )
    everything: Any = "all"
    for data in plain, xr.decode_cf(plain, decode_coords=everything):
        saved = tarn.load(tarn.save(data, new_name()))
        assert set(saved.variables) == set(plain.variables)
        for name, variable in plain.variables.items():
            np.testing.assert_array_equal(saved[name], variable)
        assert saved.y.bounds == "y_bounds"


@pytest.mark.parametrize("odd", [{"b": ("x", ["text"])}, {"b/c": ("x", [1.0])}, {"b": 1.0}])
def test_a_dataset_that_is_refused_saves_nothing(odd: Any) -> None:
    name = new_name()
    with pytest.raises((TypeError, ValueError)):
        tarn.save(xr.Dataset({"a": ("x", [1.0]), **odd}), name)
    assert tarn.names(name) == []


def test_other_coordinates_count_only_where_an_axis_has_none() -> None:
    lat = ("y", "x"), [[1.0, 2], [3, 4]]
    plain = xr.DataArray(np.zeros((2, 2)), {"lat": lat}, ["y", "x"])
    array = stored(plain)
    array[...] = plain.T + 1
    array[1] = plain[1] + 2
    with pytest.raises(ValueError, match="another coordinate 'lat'"):
        array[...] = plain[:, ::-1]
    assert array[...].tolist() == [[1, 1], [2, 2]]
    indexed = plain.assign_coords(y=[5, 6], x=[7, 8])
    stored(indexed)[...] = indexed.assign_coords(lat=indexed.lat + 1)
