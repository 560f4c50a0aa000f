"""Some of xarray's operations read values at once, such as a mask or the places of a selection.

Each reads them at one instant, and what it leaves to be computed depends on their being unchanged.
What it computes in the program remembers where they came from.
"""

import functools
import importlib.util
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core import accessor_dt
from xarray.core.indexes import PandasIndex, PandasMultiIndex
from xarray.core.indexing import PandasIndexingAdapter

from tarn import _native
from tarn._carrying import depending, has_unknown_values, mark, marks_in, origins_in, rank_of
from tarn._engine_cache import CurrentCache
from tarn._lazy import LazyArray, is_dasks, lazy
from tarn._origins import Origin, natives, refuse_two_instants
from tarn._past_reads import UNKNOWN, PastRead
from tarn._transactions import at_one_instant, open_computation, origins_from

OPERATIONS = """__getitem__ _binary_op _unary_op broadcast_equals cumulative_integrate curvefit diff
    differentiate drop_isel drop_sel dropna equals groupby groupby_bins identical integrate interp
    interp_like interpolate_na isel pad polyfit quantile query reduce reindex reindex_like roll sel
    shift sortby stack to_array to_dataarray to_stacked_array where""".split()
# The other ways in which a Variable's values get into new memory, or change in place.
COPYING = """_getitem_with_mask _stack_once _to_numeric _unravel_argminmax _unstack_once
    _unstack_once_full chunk coarsen coarsen_reshape rank rolling_window set_dims""".split()
SELECTIONS = "__getitem__", "_getitem_with_mask", "isel", "sel", "sortby", "reindex", "interp"
IN_PLACE = "__setitem__", "_inplace_binary_op"
OF_DATES = "_get_date_field", "_round_field", "_strftime"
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
    return depending(result, lambda values: values.resting_on(reads))


def _is_programs_code(argument: Any) -> bool:
    if isinstance(argument, functools.partial):
        return any(map(_is_programs_code, (argument.func, *argument.args)))
    if not callable(argument) or isinstance(argument, np.ufunc):
        return False
    return str(getattr(argument, "__module__", "")).partition(".")[0] not in PURE


def _mixes_in_unknown(operation: str, arguments: tuple[Any, ...], options: dict[str, Any]) -> bool:
    """Places can't stand in for an array's elements, nor can a mask or weights of fewer axes."""
    if operation in (*SELECTIONS, "concat"):
        return has_unknown_values(arguments[: 2 if operation == "concat" else 1])
    rank = max(map(rank_of, arguments), default=0)

    def counts(one: Any) -> bool:
        if not 0 < rank_of(one) < rank:
            return True
        return not operation.endswith("binary_op") and getattr(one, "dtype", None) != bool

    return has_unknown_values([*filter(counts, arguments), options])


def reading_early(
    operation: Callable[..., Any], may_repeat: bool = True, is_in_place: bool = False
) -> Callable[..., Any]:
    @functools.wraps(operation)
    def wrapper(*arguments: Any, **options: Any) -> Any:
        def pass_on(origins: Sequence[Origin | PastRead], result: Any) -> None:
            if origins and is_outermost and _mixes_in_unknown(operation.__name__, *operands):
                origins = [*origins, UNKNOWN]
            mark(arguments[0], origins) if is_in_place else mark(result, origins, operands)

        def work() -> Any:
            if (computation := open_computation()) and is_outermost:
                computation.given = origins_in(operands)
            return operation(*arguments, **options)

        def resting_on(result: Any, reads: _native.ReadSet) -> Any:
            computation = open_computation()
            assert computation is not None
            pass_on([*origins_from(reads), *computation.past_reads], result)
            return result if is_in_place else _resting_on(result, reads)

        operands, is_outermost = (arguments, options), open_computation() is None
        is_pure = may_repeat and not any(map(_is_programs_code, (*arguments, *options.values())))
        result = at_one_instant(work, resting_on, is_pure)
        if marks := marks_in(operands):
            pass_on(marks, result)
            given = [one for one in marks if isinstance(one, Origin)]
            if given and is_outermost and not is_in_place:
                result = depending(result, lambda values: values.with_origins(natives(given)))
        refuse_two_instants(origins_in(arguments[0] if is_in_place else result))
        return result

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


def _copying(method: Callable[..., Any]) -> Callable[..., Any]:
    """A shallow copy shares its values, and one that is given others owes nothing to them."""

    @functools.wraps(method)
    def wrapper(self: Any, deep: bool = True, data: Any = None, **options: Any) -> Any:
        if data is None and isinstance(self._data, CurrentCache):
            data = self._data.copied(deep)
        result = method(self, deep, data, **options)
        if deep and data is None and (origins := marks_in(self)):
            mark(result, origins, self)
        return result

    return wrapper


def _replacing(method: Callable[..., Any]) -> Callable[..., Any]:
    """Older versions copy the values unless they are given others."""
    reading = reading_early(method)

    @functools.wraps(method)
    def wrapper(self: Any, *arguments: Any, **options: Any) -> Any:
        has_others = len(arguments) > 1 or "data" in options
        return (method if has_others else reading)(self, *arguments, **options)

    return wrapper


def _joining(concat: Callable[..., Any]) -> Callable[..., Any]:
    """It may be given an iterator."""
    carried = reading_early(concat)

    @functools.wraps(concat)
    def wrapper(kind: type, variables: Any, *arguments: Any, **options: Any) -> Any:
        return carried(kind, list(variables), *arguments, **options)

    return reading_early(wrapper, may_repeat=False)


def _indexing(make: Callable[..., Any]) -> Callable[..., Any]:
    """However an index is asked for, it reads its values at once."""

    def is_of_cluster(value: Any) -> bool:
        if isinstance(value, dict):
            return any(map(is_of_cluster, value.values()))
        data = value._data if isinstance(value, xr.Variable) else value
        if isinstance(data, PandasIndexingAdapter):
            return False
        return isinstance(data, LazyArray | CurrentCache) or is_dasks(data) or bool(marks_in(data))

    @functools.wraps(make)
    def wrapper(first: Any, /, *arguments: Any, **options: Any) -> Any:
        def made(*arguments: Any, **options: Any) -> Any:
            index = make(first, *arguments, **options)
            return first if index is None else index  # `__init__` gives nothing.

        if not any(map(is_of_cluster, (*arguments, *options.values()))):
            return make(first, *arguments, **options)
        result = reading_early(made)(*arguments, **options)
        return None if result is first else result

    return wrapper


def _copying_dates(make: Callable[..., Any]) -> Callable[..., Any]:
    """An index of cftime's dates never shares its memory."""

    @functools.wraps(make)
    def wrapper(kind: type, data: Any, *arguments: Any, **options: Any) -> Any:
        index = make(kind, data, *arguments, **options)
        if isinstance(data, pd.Index | np.ndarray) and (marks := marks_in(data)):
            mark(index, marks)
        return index

    return wrapper


def _wrap(kind: type, name: str) -> None:
    method = reading_early(getattr(kind, name), name not in IN_PLACE, name in IN_PLACE)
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
    for name in *COPYING, *IN_PLACE:
        _wrap(xr.Variable, name)
    for name in "real", "imag":
        setattr(xr.Variable, name, property(reading_early(getattr(xr.Variable, name).fget)))
    for name in OF_DATES:
        setattr(accessor_dt, name, reading_early(getattr(accessor_dt, name)))
    for kind in PandasIndex, PandasMultiIndex:
        make = vars(kind)["from_variables"].__func__
        setattr(kind, "from_variables", classmethod(_indexing(make)))
    setattr(xr.IndexVariable, "__init__", _indexing(xr.IndexVariable.__init__))
    setattr(xr.CFTimeIndex, "__new__", staticmethod(_copying_dates(xr.CFTimeIndex.__new__)))
    setattr(xr.Variable, "_copy", _copying(xr.Variable._copy))
    setattr(xr.Variable, "_replace", _replacing(xr.Variable._replace))
    setattr(xr.Variable, "concat", classmethod(_joining(vars(xr.Variable)["concat"].__func__)))
