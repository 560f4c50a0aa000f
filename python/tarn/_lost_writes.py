"""Refuses `a.values[key] = x` where `values` is a copy from the cluster, so the write would be lost.

A read-only copy would also refuse `v = a.values; v[key] = x`, and libraries that only read it.
So this looks at the statement that asks for the values.
"""

import dis
import functools
import itertools
import sys
from types import CodeType, FrameType
from typing import Any

import xarray as xr

from tarn._lazy import LazyArray

STORES = "STORE_SUBSCR", "STORE_SLICE"


@functools.lru_cache(256)
def _starts_of_targets(code: CodeType) -> set[tuple[int | None, int]]:
    """The line and column at which each `x[key]` begins that the code assigns to."""
    places = (one.positions for one in dis.get_instructions(code) if one.opname in STORES)
    return {(one.lineno, one.col_offset) for one in places if one and one.col_offset is not None}


def _is_in_a_target(frame: FrameType) -> bool:
    """Whether such a target begins with the expression that the frame is evaluating."""
    places = frame.f_code.co_positions()  # One for every two bytes.
    line, _, column, _ = next(itertools.islice(places, frame.f_lasti // 2, None))
    return (line, column) in _starts_of_targets(frame.f_code)


def _guarded(values: Any) -> property:
    def get(self: Any) -> Any:
        variable = self.variable if isinstance(self, xr.DataArray) else self
        if isinstance(variable._data, LazyArray) and _is_in_a_target(sys._getframe(1)):
            raise TypeError(
                "these values are a copy from the cluster, so an assignment to them would be lost. "
                "Use where(), or first bring the array into Python with a = tarn.load(a)"
            )
        return values.fget(self)

    return property(get, values.fset, doc=values.__doc__)


def wrap_values() -> None:
    """Objects that have no values on the cluster behave as before."""
    for kind in xr.DataArray, xr.Variable:
        setattr(kind, "values", _guarded(getattr(kind, "values")))
