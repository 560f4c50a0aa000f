"""Keeps xarray from taking a time for another, because a file held it as a fraction of its unit."""

import functools
import itertools
import sys
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from tarn._together import computed_in

# A float64 of days is within this of its time, even if it counts from 4713 BC.
FLOAT64_ERROR_NS = 100_000


def _check_apart(
    name: Hashable, first: NDArray[Any], second: NDArray[Any], tick_ns: int, coarser: str = "ms"
) -> None:
    """Raises if two times that lack a match are far nearer than any two of one array."""
    own, other = np.setdiff1d(first, second), np.setdiff1d(second, first)
    if not own.size or not other.size:
        return

    def least_gap(ticks: NDArray[Any]) -> float:
        gaps = np.diff(np.unique(ticks)).view(np.uint64)  # They may pass 2^63.
        return float(gaps.min(initial=2**62)) * tick_ns

    gap_ns = least_gap(np.concatenate([own, other]))
    if gap_ns < min(FLOAT64_ERROR_NS, least_gap(first) / 100, least_gap(second) / 100):
        raise ValueError(
            f"some times in {name!r} differ by only {gap_ns:.0f} ns, as when a file holds them as "
            f"fractions of days, so xarray would not line them up. Round each array's first: "
            f'a[{name!r}] = a[{name!r}].dt.round("{coarser}")'
        )


def _check(name: Hashable, first: Any, second: Any) -> None:
    if type(first) is not type(second) or first.equals(second):
        return
    if isinstance(first, xr.CFTimeIndex):
        _check_apart(name, first.asi8, second.asi8, 1000, "S")  # xarray rounds these no finer.
    elif first.dtype.kind in "mM":
        dtype = np.result_type(first.values, second.values)
        unit: Any = np.datetime_data(dtype)[0]
        a, b = (one.values.astype(dtype).view(np.int64) for one in (first, second))
        _check_apart(name, a, b, int(np.timedelta64(1, unit) // np.timedelta64(1, "ns")))


def wrap_alignment() -> None:
    """Objects that have no values on the cluster behave as before."""
    aligner = sys.modules[xr.align.__module__].Aligner
    align_indexes = aligner.align_indexes

    @functools.wraps(align_indexes)
    def wrapper(self: Any) -> Any:
        by_equality = self.join != "override" and not self.reindex_kwargs
        if by_equality and any(map(computed_in, self.objects)):
            for key, indexes in self.all_indexes.items():
                given = [one for one in (*indexes, self.indexes.get(key)) if hasattr(one, "index")]
                for a, b in itertools.pairwise(given):
                    _check(a.dim, a.index, b.index)
        return align_indexes(self)

    aligner.align_indexes = wrapper
