"""Converts numbers to an array's type. It travels with tasks, so it imports nothing of Tarn's."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def fitted(given: "NDArray[Any]", dtype: Any, name: str, is_exact: bool = False) -> "NDArray[Any]":
    """Unlike NumPy, refuses to truncate, wrap or overflow a number, or if `is_exact` to round it."""
    if np.can_cast(given.dtype, dtype):
        return given.astype(dtype, copy=False)
    with np.errstate(invalid="ignore", over="ignore"):
        converted = given.astype(dtype)
    if dtype.kind == "f":
        fits = not np.isfinite(given[np.isinf(converted)]).any()
    else:
        fits = np.array_equal(converted, given)
    if (
        fits
        and is_exact
        and not np.array_equal(converted.astype(given.dtype), given, equal_nan=True)
    ):
        raise ValueError(
            f"{name!r} holds {dtype}, which would round these values. Call .astype({str(dtype)!r})"
        )
    if not fits:
        raise ValueError(f"{name!r} holds {dtype}, which would change these values")
    return converted
