"""Sums have NumPy's very bits, along any axes of any slice."""

import inspect
import itertools
import platform
from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

pytestmark = pytest.mark.usefixtures("numpys_arithmetic")
SUMMED = "dim" if "dim" in inspect.signature(xr.dot).parameters else "dims"


@pytest.fixture(scope="module")
def fields() -> tuple[xr.DataArray, xr.DataArray]:
    values = np.random.default_rng(1).normal(size=(150, 3, 9, 21))
    values[values > 2] = np.nan
    plain = xr.DataArray(values, {"t": np.arange(150) % 4}, ["t", "z", "y", "x"])
    return tarn.save(plain, new_name()), plain


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    "text",
    [
        "a[:13]",
        "a[:, 1, 4, 7]",
        "a[:, 1:2, 4:5, 7:8]",
        "a[:, :, :, 7]",
        "a[::-7, :, 1:, 2:7]",
        "a[:13].transpose('x', 'z', 't', 'y') * 3",
        "a[:13] - a.mean('t')",
        "a[[5, 90, 7, 11, 8, 3, 2, 1, 60]]",
        "a[:13, :, :, list(range(20))]",
        "a[:13].stack(p=('y', 'x'))",
        "a[:13].stack(p=('t', 'z'))",
        "a[:13, :2].stack(p=('t', 'z'))",
        "a[:13].stack(p=('x', 't'))",
        "a[:13, :2].copy().stack(p=('t', 'z'))",
    ],
)
def test_sums_along_any_axes(fields: tuple[Any, Any], text: str) -> None:
    stored, plain = (eval(text, {"a": a}) for a in fields)
    for count in range(1, plain.ndim + 1):
        for dims in itertools.combinations(plain.dims, count):
            for fold in "sum", "mean":
                found, expected = (getattr(a, fold)(dims) for a in (stored, plain))
                np.testing.assert_array_equal(found, expected, f"{fold} of {dims}")


@pytest.mark.parametrize("text", ["a", "a[..., 1:]", "a[:, :, ::2]", "a.stack(p=('z', 'y', 'x'))"])
@pytest.mark.parametrize("skipna", [False, True])
def test_rows_that_outgrow_numpys_buffer(text: str, skipna: bool) -> None:
    values = np.random.default_rng(2).normal(size=(8, 3, 61, 87))
    whole = xr.DataArray(values, dims=["t", "z", "y", "x"])
    stored, plain = (eval(text, {"a": a}) for a in (tarn.save(whole, new_name()), whole))
    for fold in "sum", "mean", "std":
        with xr.set_options(use_bottleneck=False):  # It adds in another order than NumPy.
            found, expected = (getattr(a, fold)(a.dims[1:], skipna=skipna) for a in (stored, plain))
        np.testing.assert_array_equal(found, expected, fold)


def test_the_climatology_of_a_point(fields: tuple[Any, Any]) -> None:
    with xr.set_options(use_flox=False):  # It adds in another order than NumPy.
        found, expected = (a[:, 0, 2, 3].groupby("t").mean() for a in fields)
    np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize(
    "text",
    ["a.clip(min=0)", "a.clip(0.1, 0.3)", "abs(a)", "-(-a)", "np.fmax(a, a[::-1].data)", "+a"],
)
def test_float32_that_is_passed_on_compares_as_before(text: str) -> None:
    plain = xr.DataArray(np.array([-0.2, 0.05, 0.1, 0.2, 0.3, 0.7], "f4"), dims="x")
    found, expected = (
        eval(text, {"a": a, "np": np}) for a in (tarn.save(plain, new_name()), plain)
    )
    np.testing.assert_array_equal(found, expected)
    for limit in 0.1, 0.2, 0.3:
        np.testing.assert_array_equal(found > limit, expected > limit)
        np.testing.assert_array_equal(found == limit, expected == limit)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="NumPy has another order there")
@pytest.mark.parametrize("text", ["a[:13]", "a[:, :, 1:, 2:]", "a[:9].T * 2", "a[:, 1, 4, ::-2]"])
def test_weighted_sums_and_dot_products(fields: tuple[Any, Any], text: str) -> None:
    stored, plain = (eval(text, {"a": a}) for a in fields)
    random = np.random.default_rng(3)
    for axes in plain.dims[:1], plain.dims[-2:-1], plain.dims[-2:]:
        weights = xr.DataArray(random.random([plain.sizes[dim] for dim in axes]), dims=axes)
        for dims in plain.dims[:1], plain.dims[-1:], plain.dims[-2:], plain.dims[1:]:
            found, expected = (
                xr.Dataset(
                    {
                        "mean": a.weighted(weights).mean(dims),
                        "counted": a.weighted((weights * 9).astype(int)).std(dims),
                        "three": xr.dot(a.fillna(1), weights, a > 0, **{SUMMED: dims}),
                    }
                )
                for a in (stored, plain)
            )
            xr.testing.assert_equal(tarn.load(found), expected)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="NumPy has another order there")
def test_weighted_rows_that_outgrow_numpys_buffer() -> None:
    random = np.random.default_rng(4)
    plain = xr.DataArray(random.normal(size=(2, 90, 180)), dims=["t", "y", "x"])
    stored = tarn.save(plain, new_name())
    for weights in abs(plain[0]), abs(plain[0, :, 0]), plain[:, 0, 0] < 9:
        found, expected = (a.weighted(weights).mean(("y", "x")) for a in (stored, plain))
        np.testing.assert_array_equal(found, expected)
