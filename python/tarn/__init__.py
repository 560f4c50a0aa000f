"""Arrays on a Tarn cluster, which TARN_CLUSTER names. docs/program/python.md is the manual."""

# A process loads each shared library once. These bring the environment's own OpenSSL, Expat and C++
# library, which under conda are newer than the system's, and which its other packages need.
import pyexpat  # noqa: F401
import ssl  # noqa: F401
from typing import TYPE_CHECKING, Any

import numpy  # noqa: F401

from tarn import _native
from tarn._array import Array, create, open
from tarn._errors import Conflict, Error, OutcomeUnknown
from tarn._lazy import LazyArray
from tarn._programs import prefix
from tarn._steps import step

if TYPE_CHECKING:
    from tarn._datasets import load, open_dataarray, open_dataset, save
    from tarn._graphs import scheduler
else:

    def __getattr__(name: str) -> Any:
        """These need xarray or Dask, which are optional and slow to import."""
        if name == "scheduler":
            from tarn._graphs import scheduler

            return scheduler
        if name not in ("load", "open_dataarray", "open_dataset", "save"):
            raise AttributeError(f"module 'tarn' has no attribute {name!r}")
        from tarn import _datasets

        return getattr(_datasets, name)


__version__ = _native.version
__all__ = [
    "Array",
    "Conflict",
    "Error",
    "LazyArray",
    "OutcomeUnknown",
    "create",
    "load",
    "names",
    "open",
    "open_dataarray",
    "open_dataset",
    "prefix",
    "remove",
    "rename",
    "save",
    "scheduler",
    "settle",
    "step",
]


def names(prefix: str = "") -> list[str]:
    """The names of the arrays that begin with `prefix`, in order."""
    return _native.names(prefix)


def remove(name: str) -> bool:
    """Deletes an array, and returns whether there was one."""
    return _native.remove(name)


def rename(old: str, new: str) -> None:
    """Raises Error if there is no array `old`, or there is one `new`."""
    _native.rename(old, new)


def settle(call_id: str) -> bool:
    """Whether the write of an OutcomeUnknown was applied. If not, it never will be."""
    return _native.settle(call_id)
