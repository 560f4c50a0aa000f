"""Some of xarray's operations read values at once, such as a mask or the places of a selection.

Each reads them at one instant, and what it leaves to be computed depends on their being unchanged.
"""

import functools
import importlib.util
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import xarray as xr

from tarn import _native
from tarn._lazy import LazyArray, lazy
from tarn._together import chunked_in, computed_in
from tarn._transactions import at_one_instant

OPERATIONS = """__getitem__ _binary_op _unary_op broadcast_equals curvefit diff differentiate
    drop_isel drop_sel dropna equals groupby groupby_bins identical integrate interp interp_like
    interpolate_na isel pad polyfit quantile query reduce reindex reindex_like roll sel shift sortby
    stack to_array to_dataarray to_stacked_array where""".split()
# Of the objects that `groupby`, `resample`, `weighted`, `coarsen` and `rolling` give.
REDUCTIONS = """_binary_op all any argmax argmin count cumprod cumsum first last max mean median min
    prod quantile reduce std sum sum_of_squares sum_of_weights var""".split()
PURE = "_operator", "numpy", "xarray"  # Their functions may be called a second time.
GROUPED = "_obj", "_original_obj"  # Where a GroupBy has its values.


def _resting_on(result: Any, reads: _native.ReadSet) -> Any:
    if isinstance(result, tuple):
        return tuple(_resting_on(one, reads) for one in result)
    if isinstance(result, LazyArray):
        return result.resting_on(reads)
    if type(result).__module__ == "xarray.core.groupby":
        for name in filter(functools.partial(hasattr, result), GROUPED):
            setattr(result, name, _resting_on(getattr(result, name), reads))
    if not computed_in(result) and not chunked_in(result):
        return result
    result = result.copy(deep=False)  # It may share its variables with an operand.
    for variable in computed_in(result):
        variable.data = variable.data.resting_on(reads)
    for variable in chunked_in(result):
        from tarn._graphs import reading_too

        variable.data = reading_too(variable.data, lazy([]).resting_on(reads))
    return result


def _is_programs_code(argument: Any) -> bool:
    if isinstance(argument, functools.partial):
        return any(map(_is_programs_code, (argument.func, *argument.args)))
    if not callable(argument) or isinstance(argument, np.ufunc):
        return False
    return str(getattr(argument, "__module__", "")).partition(".")[0] not in PURE


def reading_early(operation: Callable[..., Any], may_repeat: bool = True) -> Callable[..., Any]:
    @functools.wraps(operation)
    def wrapper(*arguments: Any, **options: Any) -> Any:
        work = functools.partial(operation, *arguments, **options)
        is_pure = may_repeat and not any(map(_is_programs_code, (*arguments, *options.values())))
        return at_one_instant(work, _resting_on, is_pure)

    return wrapper


def _completed(method: Callable[..., Any]) -> Callable[..., Any]:
    """It has read the places, and only their mask is left. So it can end beside a busy writer."""

    @functools.wraps(method)
    def wrapper(*arguments: Any, **options: Any) -> Any:
        result = method(*arguments, **options)
        if isinstance(result.variable._data, LazyArray):
            result.data = lazy(result.data.read())
        return result

    return wrapper


def _kinds_with_reductions() -> Iterator[type]:
    places = dict(GroupBy="groupby", Resample="resample", Weighted="weighted")
    for kind, place in dict(places, Coarsen="rolling", Rolling="rolling").items():
        package = "core" if importlib.util.find_spec(f"xarray.core.{place}") else "computation"
        module = importlib.import_module(f"xarray.{package}.{place}")
        yield from (getattr(module, holder + kind) for holder in ("DataArray", "Dataset"))


def _wrap(kind: type, name: str) -> None:
    method = reading_early(getattr(kind, name))
    # It may have been inherited, and is pickled by this name.
    method.__module__, method.__qualname__ = kind.__module__, f"{kind.__qualname__}.{name}"
    setattr(kind, name, method)


def wrap_operations() -> None:
    """Objects that have no values on the cluster behave as before."""
    for name in "idxmax", "idxmin":
        setattr(xr.DataArray, name, _completed(getattr(xr.DataArray, name)))
    for kind in xr.Dataset, xr.DataArray, xr.Variable:
        for name in *OPERATIONS, "idxmax", "idxmin":
            if hasattr(kind, name) and (kind, name) != (xr.Dataset, "__getitem__"):
                _wrap(kind, name)
    for kind in _kinds_with_reductions():
        for name in filter(functools.partial(hasattr, kind), REDUCTIONS):
            _wrap(kind, name)
    concat = vars(xr.Variable)["concat"].__func__  # It may be given an iterator.
    setattr(xr.Variable, "concat", classmethod(reading_early(concat, may_repeat=False)))
