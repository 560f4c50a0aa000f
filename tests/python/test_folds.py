"""Running totals and products have NumPy's bits, and a long sum is finite whenever NumPy's is."""

from typing import Any

import numpy as np
import pytest
import tarn
from conftest import new_name

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
SCANS: list[Any] = [np.cumsum, np.nancumsum, np.cumprod, np.nancumprod]
LONG = 40_000
MOST = float(np.finfo(float).max)


def stored(values: Any, **layout: Any) -> Any:
    array = tarn.create(new_name(), values.shape, values.dtype, **layout)
    array[...] = values
    return tarn.open_dataarray(array.name).data


def same(found: Any, expected: Any) -> None:
    assert isinstance(found, tarn.LazyArray) and found.dtype == expected.dtype
    np.testing.assert_array_equal(np.asarray(found), expected)


def drawn(random: np.random.Generator, shape: tuple[int, ...]) -> Any:
    """Rain, factors that overflow and vanish, or terms that cancel. A few are missing."""
    values = [
        np.where(random.random(shape) < 0.3, random.gamma(0.7, 6, shape), 0),
        10.0 ** random.uniform(-150, 150, shape),
        random.choice([MOST / 2, -MOST / 2, 1e16, -1e16, 1.0, 0.0], shape),
    ][random.integers(3)]
    return np.where(random.random(shape) < 0.001, np.nan, values)


@pytest.mark.parametrize(
    "shape", [(1,), (70_001,), (3650, 4), (3, 2100), (1100, 70), (70, 33, 130), (5, 9, 3, 67)]
)
def test_running_totals_have_numpys_bits(shape: tuple[int, ...]) -> None:
    random = np.random.default_rng(shape)
    for axis in [*range(len(shape)), None]:
        values = drawn(random, shape)
        block = tuple(int(random.integers(extent // 7, extent)) + 1 for extent in shape)
        array = stored(values, block=block)
        for function in SCANS:
            same(function(array, axis), function(values, axis))


def test_running_totals_within_a_formula() -> None:
    values = np.random.default_rng(1).random((40, 3, 5, 6))
    for formula in [
        lambda a: np.cumsum(np.cumsum(a.T, 1) - a.T, 3)[::-2, 1],
        lambda a: np.cumsum(np.sum(a, 0) / np.sum(a, 0)[:1], 1),
        lambda a: np.cumsum(a.reshape(4, 10, 3, 5, 6), 1),
        lambda a: np.cumsum(a > 0.5, 0),
        lambda a: np.cumsum((a * 100).astype("u1"), 0),
        lambda a: np.cumsum((a * 100).astype("i4"), 0, "i1"),
        lambda a: np.cumprod((a * 3 + 1).astype("i4"), 3),
        lambda a: np.cumsum(a[:0], 0),
    ]:
        same(formula(stored(values)), formula(values))


def test_a_running_total_of_integers_fails_if_it_lost_digits_on_the_way() -> None:
    totals = np.cumsum(stored(np.array([2**52, 2**52, 1, -(2**52), -(2**52)])), 0)
    with pytest.raises(tarn.Error, match="integers"):
        np.asarray(totals[-1:])


def test_long_products_have_numpys_bits() -> None:
    factors = np.ones((4, LONG))
    factors[0, [0, -2, -1]] = 0, 1e200, 1e200
    factors[1, [0, -2, -1]] = 1e-300, 1e200, 1e200
    factors[2, [0, -2, -1]] = 1e300, 1e-200, 1e-200
    factors[3] = np.random.default_rng(2).lognormal(0, 0.1, LONG)
    same(np.prod(stored(factors), 1), np.prod(factors, 1))
    for values in factors[1:], factors[1:].T.copy():
        same(np.prod(stored(values)), np.prod(values))
        same(np.prod(stored(values).T), np.prod(values.T))


@pytest.mark.parametrize("function", [np.sum, np.nansum, np.mean, np.nanmean])
def test_long_sums_overflow_only_as_numpys_do(function: Any) -> None:
    terms = np.ones((LONG, 6))
    terms[[0, -2, -1], 0] = -1e308, 1e308, 1e308
    terms[[0, 1, 2000, 2001, 4000], 1] = MOST / 2, MOST / 2, -MOST, -MOST, MOST
    terms[[0, 1], 2] = MOST
    terms[[0, -3, -2, -1], 3] = -1e308, np.nan, 1e308, 1e308
    terms[[0, -2, -1], 4] = -np.inf, 1e308, 1e308
    same(function(stored(terms), 0), function(terms, 0))

    rows = np.ones((200, 200))
    rows[:, 0], rows[:, 8] = 1e308, -1e308
    same(function(stored(rows)), function(rows))


def test_a_long_spread_overflows_only_as_numpys_does() -> None:
    levels = np.full((2, 20_000), 4.534978894806515e199)
    levels[1, 0] = 0
    same(np.std(stored(levels), 1), np.std(levels, 1))


def keys_of(random: np.random.Generator, shape: tuple[int, ...], dtype: str) -> Any:
    """Many are equal, and floats are of every kind."""
    values = random.integers(-90, 90, shape) * 2.0 ** random.integers(-20, 20, shape)
    if dtype[0] != "f":
        return values.astype("i4").astype(dtype)
    special = random.choice([np.nan, np.inf, -np.inf, -0.0, 1e-40], shape)
    return np.where(random.random(shape) < 0.01, special, values).astype(dtype)


@pytest.mark.parametrize(
    "shape, dtype",
    [((150_000,), "f4"), ((1, 140_000), "i8"), ((40, 9, 70), "f8"), ((5, 3), "u1"), ((0, 3), "f8")],
)
def test_sorts_and_selections_are_numpys(shape: tuple[int, ...], dtype: str) -> None:
    values = keys_of(np.random.default_rng(shape), shape, dtype)
    array = stored(values)
    for axis in [*range(len(shape)), None]:
        same(np.sort(array, axis), np.sort(values, axis))
        same(np.argsort(array, axis), np.argsort(values, axis, "stable"))
    same(np.flatnonzero(array.T > 3), np.flatnonzero(values.T > 3))
    same(array, values)


def test_sorts_within_a_formula() -> None:
    values = np.random.default_rng(2).random((12, 3, 5, 6))
    for formula in [
        lambda a: np.sort(a.reshape(4, 3, 3, 5, 6), 1) + np.argsort(a, 0).reshape(4, 3, 3, 5, 6),
        lambda a: np.sort(np.argsort(-a.T, 2)[::2], 0) * np.sort(a.T > 0.5)[::2],
        lambda a: np.cumsum(np.sort(a * 2, None))[-1] + np.argsort(a * 2, None),
        lambda a: np.flatnonzero(a > 2),
    ]:
        same(formula(stored(values)), formula(values))


def test_a_selection_fails_once_its_mask_has_changed() -> None:
    array = tarn.create(new_name(), (9,), "f8")
    array[3] = 1
    places = np.flatnonzero(tarn.open_dataarray(array.name).data)
    same(places, np.array([3]))
    array[4] = 1
    with pytest.raises(tarn.Conflict):
        np.asarray(places)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i2"])
def test_long_quantiles_are_numpys(dtype: str) -> None:
    random = np.random.default_rng(3)
    values = keys_of(random, (2, 2050, 2050), dtype)
    values[1] = random.normal(0, 99, values.shape[1:]).astype(dtype)
    array, wide = stored(values), values.astype("f8")
    shares = [0, 0.4321, 1]
    same(np.nanquantile(array, shares, (1, 2)), np.nanquantile(wide, shares, (1, 2)))
    same(np.median(array, (1, 2)), np.median(wide, (1, 2)))


@pytest.mark.parametrize("axis", [None, 0])
def test_places_among_many_values(axis: Any) -> None:
    values = keys_of(np.random.default_rng(4), (70_000, 3), "f4")
    values[:, 1] = np.arange(70_000) % 30_000
    for function in np.argmax, np.argmin, np.nanargmax, np.nanargmin:
        same(function(stored(values), axis), np.asarray(function(values, axis)))
    with pytest.raises(tarn.Error, match="all are NaN"):
        np.asarray(np.nanargmax(stored(values * np.nan), axis))
