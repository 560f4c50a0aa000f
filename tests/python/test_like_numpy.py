"""Code that was written for NumPy's arrays gets NumPy's answer, or an error."""

from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name
from xarray import apply_ufunc

PLAIN = xr.DataArray(np.arange(24, dtype="f4").reshape(6, 4), dims=("time", "x"))


@pytest.fixture(scope="module")
def stored() -> xr.DataArray:
    return tarn.save(PLAIN, new_name())


def after(statements: str, a: Any) -> list[Any]:
    names = {"a": a.copy(), "np": np}
    exec(statements, names)
    return [(names[key].dtype, np.asarray(names[key]).tolist()) for key in "ab"]


@pytest.mark.parametrize(
    "statements",
    [
        "b = a.data; a -= 0.1 * 5",
        "b = a.data; b *= 2",
        "b = a.data; b += a",
        "b = a.rename('b'); b **= 2",
        "b = a[0]; a -= b",
        "b = a[1, 1]; a += 1",
        "b = a.data[1, 1]; a += 1; b += 2",
        "b = a.T[::-1].data[None]; a //= 2",
        "b = a.data.ravel(); a += 1",
        "b = a.data.reshape(3, 8); a += 1",
        "b = a.data.T.reshape(3, 8); a += 1; b -= 1",
        "b = np.broadcast_to(a.data, a.shape); a += 1",
        "b = a.copy(); b += 1",
        "b = a[[0, 2, 3]]; b += 1",
        "b = a.astype('f4'); b += 1",
        "b = a.astype('f4', copy=False); b += 1",
        "a = a.astype('i1'); b = np.nan_to_num(a.data); a *= 9",
        "a = a[1:]; b = a[1:]; a %= 5",
        "b = a > 3; b &= a < 9",
        "b = a = a.data.max(); b += 1",
        "a = a.astype(float).max(); b = a.copy(deep=False); a -= 1",
        "a = a.astype(float).max(); b = a.data; b -= 1",
        "b = a.data.max(); a = type(a)(b); a -= 1",
        "a = a.astype(float).max(); b = a.sum(); a -= 1",
        "b = np.einsum('ab->ba', a.data); a -= 1",
    ],
)
def test_arithmetic_in_place_is_numpys(stored: xr.DataArray, statements: str) -> None:
    assert after(statements, stored) == after(statements, PLAIN)


@pytest.mark.parametrize(
    "statements",
    [
        "b = a[::2]; b -= 1",
        "b = a[1, 1]; b -= 1",
        "b = a.T; b -= 1",
        "b = a.data.reshape(2, 3, 4); b -= b.mean(0)",
        "b = a.data.ravel(); b *= 2",
        "for b in a: b -= 1",
        "a[0] -= 1",
        "a.data[a.data > 3] -= 1",
        "b = a.astype(int); b /= 2",
        "b = a.data; b += np.ones((2, 6, 4))",
        "np.negative(a.data, out=a.data)",
        "np.around(a.data, -1, out=a.data)",
        "np.around(a.data, -1, a.data)",
        "np.nan_to_num(a.data, False)",
        "b = a.values; b[0] = 1",
        "b = a.values; b -= 1",
        "a.to_numpy()[0] = 1",
        "np.add.at(a.values, [0], 1)",
        "np.maximum.at(a.values.ravel(), [0], 1)",
        "np.asarray(a.data).sort()",
    ],
)
def test_a_write_that_would_be_lost_raises(stored: xr.DataArray, statements: str) -> None:
    a = stored.copy()
    with pytest.raises((TypeError, ValueError)):
        exec(statements, {"a": a, "np": np})
    assert tarn.load(a).equals(PLAIN)


def test_copies_can_be_written(stored: xr.DataArray) -> None:
    for copy in np.array(stored), np.array(stored.data), tarn.load(stored).values:
        copy[0, 0] = 9
        assert copy[0, 0] == 9 and stored[0, 0] == 0


@pytest.mark.parametrize("dask", ["forbidden", "allowed", "parallelized"])
def test_a_users_function_gets_numpys_arrays(stored: xr.DataArray, dask: Any) -> None:
    def function(x: Any, y: Any, factor: int) -> Any:
        assert type(x) is type(y) is np.ndarray and x.flags.writeable
        return x + factor * y

    forms: list[Any] = [
        lambda a: a,
        lambda a: a.variable,
        lambda a: a.data,
        lambda a: xr.Dataset({"u": a, "v": -a}),
        lambda a: a.assign_coords(time=[0, 0, 1, 1, 2, 2]).groupby("time"),
    ]
    for form in forms:
        found, wanted = (
            apply_ufunc(function, form(a), form(-a), kwargs={"factor": 3}, dask=dask)
            for a in (stored, PLAIN)
        )
        assert found.equals(wanted) if hasattr(found, "equals") else (found == wanted).all()


def test_only_numpys_functions_take_a_large_array() -> None:
    large = tarn.open_dataarray(tarn.create(new_name(), (20, 1 << 20)).name)
    with pytest.raises(ValueError, match="160 MiB"):
        apply_ufunc(lambda x: pytest.fail("it was called"), large)
    assert isinstance(apply_ufunc(np.hypot, large, 1).data, tarn.LazyArray)
    means = apply_ufunc(np.mean, large, input_core_dims=[["dim_1"]], kwargs={"axis": -1})
    assert isinstance(means.data, tarn.LazyArray)


def test_windows_stay_on_the_cluster_with_xarrays_options_unchanged() -> None:
    with xr.set_options(use_bottleneck=True):
        options = dict(xr.get_options())
        a = tarn.save(PLAIN, new_name())
        for means in a.rolling(time=3).mean(), a.to_dataset().rolling(time=3).mean().v:
            assert isinstance(means.data, tarn.LazyArray)
            xr.testing.assert_allclose(tarn.load(means), PLAIN.rolling(time=3).mean())
        assert dict(xr.get_options()) == options


def test_arithmetic_in_place_reaches_only_what_numpy_would_share() -> None:
    plain = xr.DataArray(np.arange(6.0).reshape(2, 3), dims=["y", "x"])
    results = []
    for array in tarn.save(plain, new_name()), plain:
        others = array.stack(cell=["y", "x"]).unstack(), array.conj()
        array -= 1
        results.append([one.values.tolist() for one in others])
    assert results[0] == results[1]


def test_an_array_for_the_result_is_not_ignored() -> None:
    array = tarn.save(xr.DataArray(np.ones((2, 3))), new_name()).data
    for name in "max", "nanmin", "argmax":
        with pytest.raises(TypeError, match="can't go into an array"):
            getattr(np, name)(array, 0, np.zeros(3))


def test_a_write_that_numpy_lets_into_a_read_only_copy_raises_once() -> None:
    array = tarn.save(xr.DataArray([[1.0, 2], [3, 4]]), new_name())
    row = np.asarray(array)[1]
    with pytest.raises(ValueError, match="read-only"):
        np.add.at(row, [0], 1)
    own = row.copy()
    np.add.at(own, [0, 0], 1)
    assert list(own) == [5, 4]
    unguarded = getattr(np.ufunc.at, "__wrapped__", np.ufunc.at)  # As if it were bound beforehand.
    with pytest.raises(ValueError, match="read-only"):
        unguarded(np.add, row, [0], 1)  # The newest NumPy raises here.
        tarn.save(array, new_name())
    assert array.sum() == 10


@pytest.mark.parametrize(
    "statements",
    [
        "b = a.astype('u1').quantile([0.3, 1], 'time', method='lower') * np.uint8(20)",
        "b = ~(a > 9).quantile(0.5, 'x', method='nearest')",
        "b = (a / 10).astype('f4').quantile(0.3, 'x', method='higher') == 0.1",
        "b = np.quantile(a.data.astype('i2'), [0, 1], axis=0)",
        "b = np.nanquantile(a.where(a < 23, np.float32('inf')).data, 1, axis=0)",
        "b = (a > 9) ** 2 * 100 * 2",
        "b = a.astype('i1').max() ** 2",
        "b = ((a > 9).round() + (a > 3).round()).astype(float)",
    ],
)
def test_a_result_goes_on_in_numpys_type(stored: xr.DataArray, statements: str) -> None:
    assert after(statements, stored) == after(statements, PLAIN)
