"""Finds writes to read-only copies of the cluster's values, which NumPy's `ufunc.at` lets through."""

import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn import _native

NUMPY_IGNORES_READ_ONLY = np.lib.NumpyVersion(np.__version__) < "2.5.5"
# By the id of each copy that is in use: its memory, and what that held.
_lent: dict[int, tuple[NDArray[Any], int]] = {}
_changed: list[int] = []


def _is_changed(memory: NDArray[Any], checksum: int) -> bool:
    return _native.checksum(memory) != checksum


def _take_back(key: int) -> None:
    if (lent := _lent.pop(key, None)) and _is_changed(*lent):
        _changed.append(key)


def lend(values: NDArray[Any]) -> NDArray[Any]:
    """The values, which nobody else has, as a read-only array."""
    if not NUMPY_IGNORES_READ_ONLY:
        values.flags.writeable = False
        return values
    memory = np.ascontiguousarray(values).reshape(-1).view(np.uint8)
    # Every view of the result refers to this array, as its memory is not another array's.
    flat = np.frombuffer(memory.data.toreadonly(), values.dtype)
    _lent[id(flat)] = memory, _native.checksum(memory)
    weakref.finalize(flat, _take_back, id(flat))
    return flat.reshape(values.shape)


def check_lent_copies() -> None:
    """Raises once for each write, which was meant for the array that is about to be computed."""
    for key, lent in list(_lent.items()):
        if _is_changed(*lent):
            _take_back(key)
    if _changed:
        _changed.clear()
        raise ValueError(
            "a call such as np.add.at() has changed a read-only copy of values on the cluster, and "
            "those stay as they were. To edit a copy, take .values.copy() or tarn.load()"
        )
