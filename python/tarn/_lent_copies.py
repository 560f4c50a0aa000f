"""Refuses writes to read-only copies of the cluster's values, which NumPy's `ufunc.at` lets through."""

import ctypes
import functools
import gc
import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn import _native

NUMPY_IGNORES_READ_ONLY = np.lib.NumpyVersion(np.__version__) < "2.5.5"
ADVICE = "To edit a copy, take .values.copy() or tarn.load()"
# By the id of each copy that is in use: its memory, and what that held.
_lent: dict[int, tuple[NDArray[Any], int]] = {}
_changed: list[int] = []


def _is_changed(memory: NDArray[Any], checksum: int) -> bool:
    return _native.checksum(memory) != checksum


def _take_back(key: int) -> None:
    if (lent := _lent.pop(key, None)) and _is_changed(*lent):
        _changed.append(key)


def _is_lent(target: Any) -> bool:
    while isinstance(target, np.ndarray) and id(target) not in _lent:
        target = target.base
    return isinstance(target, np.ndarray)


def _guard_ufunc_at() -> None:
    """Has it raise for a lent copy, as a later NumPy does. Checksums find any other way to write."""
    methods = gc.get_referents(vars(np.ufunc))[0]  # The type is C's, so it takes no `setattr`.
    unguarded = methods["at"]

    @functools.wraps(unguarded)
    def at(ufunc: Any, target: Any, /, *more: Any) -> Any:
        if _is_lent(target):
            raise ValueError(f"this is a read-only copy of values on the cluster. {ADVICE}")
        return unguarded(ufunc, target, *more)

    methods["at"] = at
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(np.ufunc))


if NUMPY_IGNORES_READ_ONLY:
    _guard_ufunc_at()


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
            f"those stay as they were. {ADVICE}"
        )
