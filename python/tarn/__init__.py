"""Arrays on a Tarn cluster, which TARN_CLUSTER names. docs/program/python.md is the manual."""

# A process loads each shared library once. These bring the environment's own OpenSSL, Expat and C++
# library, which under conda are newer than the system's, and which its other packages need.
import pyexpat  # noqa: F401
import ssl  # noqa: F401
import atexit
from typing import TYPE_CHECKING, Any

import numpy  # noqa: F401

from tarn import _imported, _native  # noqa: F401
from tarn._array import Array, create, open
from tarn._errors import Conflict, Error, OutcomeUnknown
from tarn._lazy import LazyArray
from tarn._origins import waive_origins
from tarn._past_reads import move_past_reads
from tarn._programs import prefix
from tarn._steps import accept_job, forget_job, step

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


def _in_chunks(values: LazyArray) -> Any:
    from tarn._graphs import chunked

    return chunked(values)


setattr(LazyArray, "in_chunks", _in_chunks)
atexit.register(_native.linger_for_abandoned)

__version__ = _native.version
__all__ = [
    "Array",
    "Conflict",
    "Error",
    "LazyArray",
    "OutcomeUnknown",
    "accept_job",
    "copy",
    "create",
    "create_tag",
    "deleted",
    "forget_job",
    "load",
    "names",
    "open",
    "open_dataarray",
    "open_dataset",
    "prefix",
    "remove",
    "remove_intermediate",
    "rename",
    "save",
    "scheduler",
    "settle",
    "step",
    "undelete",
]


def names(prefix: str = "") -> list[str]:
    """The names of the arrays and tags that begin with `prefix`, in order."""
    return _native.names(prefix)


def remove(name: str, *, now: bool = False) -> bool:
    """Deletes an array, and returns whether there was one. With `now`, none can be undeleted."""
    was_there = _native.remove(name, now)
    waive_origins(name)
    return was_there


def remove_intermediate(name: str) -> bool:
    """Removes an array that your jobs have finished with. The steps that saved it are still skipped."""
    was_there = _native.remove_intermediate(name)
    waive_origins(name)
    return was_there


def undelete(name: str, to: str | None = None) -> None:
    """Brings back what was last removed or replaced under a name or prefix, perhaps as `to`."""
    _native.undelete(name, to)


def deleted(prefix: str = "") -> list[str]:
    """The names of the arrays that `undelete` could bring back, in the order of their removal."""
    return _native.deleted(prefix)


def copy(source: str, to: str) -> None:
    """Copies an array, or those under a prefix that ends in "/", from one snapshot.

    A copy shares its original's blocks on the disks until either is written.
    """
    _native.copy(source, to)


def create_tag(source: str, tag: str) -> None:
    """Like `copy`, but the copies can never change, and are named "NAME@TAG"."""
    _native.create_tag(source, tag)


def rename(old: str, new: str) -> None:
    """Raises Error if there is no array `old`, or there is one `new`."""
    _native.rename(old, new)
    move_past_reads(old, new)
    waive_origins(old)


def settle(call_id: str) -> bool:
    """Whether the write of an OutcomeUnknown was applied. If not, it never will be."""
    return _native.settle(call_id)
