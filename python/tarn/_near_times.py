"""Keeps xarray from taking a time for another, because a file held it as a fraction of its unit."""

import functools
import itertools
import sys
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from tarn._carrying import chunked_in, computed_in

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


def _ticks_of(index: Any) -> NDArray[Any]:
    """In seconds, as floats."""
    if isinstance(index, xr.CFTimeIndex):
        return index.asi8 / 1e6
    zero = np.zeros((), index.dtype)
    return (index.values - zero) / np.timedelta64(1, "s")


def _rounding_in(variable: xr.Variable, index: Any) -> float:
    """By how many seconds times may be off that were stored as float32."""
    encoding = variable.encoding
    if encoding.get("dtype") != np.float32 or "units" not in encoding or not len(index):
        return 0
    origin = 0.0
    if " since " in encoding["units"]:
        meaning = {key: encoding[key] for key in ("units", "calendar") if key in encoding}
        zero = xr.decode_cf(xr.Dataset(coords={"zero": ("zero", [0], meaning)})).indexes["zero"]
        (origin,) = _ticks_of(zero)
    return float(np.nanmax(abs(_ticks_of(index) - origin))) * float(np.finfo(np.float32).eps)


def _check_rounded(name: Hashable, first: Any, second: Any, rounding: float) -> None:
    """Raises if two times that lack a match are no further apart than float32 may have put them."""
    if type(first) is not type(second):
        return
    own, other = _ticks_of(first), _ticks_of(second)
    own, other = np.setdiff1d(own, other), np.setdiff1d(other, own)
    near = np.searchsorted(other, own + rounding, "right") - np.searchsorted(other, own - rounding)
    if (near[~np.isnan(own)] > 0).any():
        raise ValueError(
            f"some times in {name!r} were stored as float32, which leaves them up to "
            f"{rounding:.2g} s off, so xarray would not line them up. Round each array's first, as "
            f'with a[{name!r}] = a[{name!r}].dt.round("10min"), or use '
            f'b.reindex_like(a, method="nearest")'
        )


def wrap_alignment() -> None:
    """Objects that have no values on the cluster behave as before."""
    aligner = sys.modules[xr.align.__module__].Aligner
    align_indexes = aligner.align_indexes

    @functools.wraps(align_indexes)
    def wrapper(self: Any) -> Any:
        by_equality = self.join != "override" and not self.reindex_kwargs
        if by_equality and any(computed_in(one) or chunked_in(one) for one in self.objects):
            for key, indexes in self.all_indexes.items():
                given = [one for one in (*indexes, self.indexes.get(key)) if hasattr(one, "index")]
                for a, b in itertools.pairwise(given):
                    _check(a.dim, a.index, b.index)
                rounding = sum(
                    _rounding_in(variable, one.index)
                    for one, variables in zip(indexes, self.all_index_vars[key])
                    for variable in variables.values()
                    if hasattr(one, "index") and variable.dtype.kind in "mMO"
                )
                for a, b in itertools.combinations(given, 2) if rounding else ():
                    _check_rounded(a.dim, a.index, b.index, rounding)
        return align_indexes(self)

    aligner.align_indexes = wrapper
