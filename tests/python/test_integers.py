"""Integers on the cluster have the types and values that this Python's NumPy gives them."""

from typing import Any

import numpy as np
import pytest
import tarn
import xarray as xr
from conftest import new_name

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
TYPES = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64"]


@pytest.mark.parametrize("dtype", TYPES)
def test_single_values(dtype: str) -> None:
    plain = xr.DataArray(np.array([3, min(np.iinfo(dtype).max, 2**40)], dtype), dims="i")
    stored = tarn.save(plain, new_name())
    for text in [
        "x.max() + 1",
        "x[1] * 100",
        "x.max() + x.min()",
        "x - x.min()",
        "x * x.count() * 100",
        "x - x.count() * 70",
        "x.where(x > 3, x.count())",
        "np.maximum(x, -x.count())",
        "x.rolling(i=2, min_periods=1).max() + x.rolling(i=2, min_periods=1).min()",
        "x * xr.DataArray(2)",
        "x.max() * np.int8(3)",
        "xr.where(x.min() > 0, x.max(), 0) + 1",
        "x.max().clip(0, 100) * 100",
        "x.copy(data=x.data << 3)",
        "x.copy(data=-x.data >> 2)",
    ]:
        found, expected = (eval(text, {"x": x, "np": np, "xr": xr}) for x in (stored, plain))
        assert found.values.tolist() == expected.values.tolist(), text
        assert found.dtype == (float if expected.dtype.kind == "f" else expected.dtype), text


def test_a_single_value_that_outgrows_its_type_does_not_wrap() -> None:
    codes = tarn.save(xr.DataArray(np.array([1, 2], "int8"), dims="i"), new_name())
    shift = tarn.create(new_name(), 1, "int64")
    shifted = codes + tarn.open_dataarray(shift.name)[0]
    shift[0] = 1000
    try:
        assert shifted.values.tolist() == [1001, 1002]
    except tarn.Error:
        assert shifted.dtype == "int8"  # As in NumPy 1.


@pytest.mark.parametrize("dtype", [*TYPES, "uint64"])
@pytest.mark.parametrize("levels", [[0, 5, 60, 127], [127, 100, 30, 0], [120, 80, 40, 0]])
def test_differentiating_along_integers(dtype: str, levels: Any) -> None:
    plain = xr.DataArray([1.0, 4, 2, 9], {"level": np.array(levels, dtype)})
    found = tarn.save(plain, new_name()).differentiate("level")
    np.testing.assert_allclose(found, plain.differentiate("level"), rtol=1e-12)


def test_an_integer_that_is_too_large_is_never_rounded() -> None:
    stored = tarn.save(xr.DataArray([1, 2], dims="i"), new_name())
    padded = stored.pad(i=1, constant_values=2**63 - 1)
    assert int(padded.min()) == 1
    work: Any
    for work in lambda: padded, lambda: padded % 7, padded.max, padded.sum, padded.argmax:
        with pytest.raises(tarn.Error, match="integers only below"):
            work().values
