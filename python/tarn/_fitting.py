"""Converts numbers to an array's type. It travels with tasks, so it imports nothing of Tarn's."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def fitted(given: "NDArray[Any]", dtype: Any, name: str) -> "NDArray[Any]":
    """Unlike NumPy, refuses to truncate, wrap or overflow a number."""
    if np.can_cast(given.dtype, dtype):
        return given.astype(dtype, copy=False)
    with np.errstate(invalid="ignore", over="ignore"):
        converted = given.astype(dtype)
    if dtype.kind == "f":
        fits = not np.isfinite(given[np.isinf(converted)]).any()
    else:
        fits = np.array_equal(converted, given)
    if not fits:
        raise ValueError(f"{name!r} holds {dtype}, which would change these values")
    return converted
