"""Keeps xarray from handing a LazyArray to code that was written for NumPy's arrays."""

import copy
import functools
import inspect
import operator
import sys
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import indexing

from tarn._early_reads import reading_early
from tarn._lazy import LazyArray, is_implemented, lazy
from tarn._together import settled

# Every call of apply_ufunc comes to these, under whatever name the program has imported it.
APPLIERS = "apply_dataset_vfunc", "apply_variable_ufunc", "apply_array_ufunc"
# In different versions, it chooses between NumPy's functions and bottleneck's or numbagg's.
ROLLERS = "_array_reduce", "_numpy_or_bottleneck_reduce"


def _takes_lazy_arrays(function: Any) -> bool:
    """These either run on the cluster, or refuse at once."""
    if isinstance(function, functools.partial):
        is_applier = getattr(function.func, "__name__", None) in APPLIERS
        return _takes_lazy_arrays(function.args[0] if is_applier else function.func)
    is_xarrays = str(getattr(function, "__module__", "")).startswith("xarray.")
    return is_xarrays or isinstance(function, np.ufunc) or is_implemented(function)


def _applying(applier: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(applier)
    def wrapper(function: Any, /, *arguments: Any, **options: Any) -> Any:
        given = arguments if _takes_lazy_arrays(function) else settled(arguments)
        return applier(function, *given, **options)

    return wrapper


def _rolling(method: Callable[..., Any]) -> Callable[..., Any]:
    signature = inspect.signature(method)

    @functools.wraps(method)
    def wrapper(self: Any, /, *arguments: Any, **options: Any) -> Any:
        call = signature.bind(self, *arguments, **options)
        if isinstance(self.obj.variable._data, LazyArray):
            is_mean = getattr(call.arguments["rolling_agg_func"], "__name__", "") == "_mean"
            if is_mean and self.obj.dtype.kind in "biu":
                # Older versions divide by a count of the values' own type, which may not hold it.
                call.arguments["self"] = floats = copy.copy(self)
                floats.obj = self.obj.astype(float)
            for name in call.arguments.keys() & {"bottleneck_move_func", "numbagg_move_func"}:
                call.arguments[name] = None
        return method(*call.args, **call.kwargs)

    return wrapper


def _masking(create: Callable[..., Any]) -> Callable[..., Any]:
    """xarray's mask of the labels that are missing would be as large as the result."""

    @functools.wraps(create)
    def wrapper(indexer: Any, shape: Any, data: Any = None) -> Any:
        if not isinstance(data, LazyArray) or isinstance(indexer, indexing.BasicIndexer):
            return create(indexer, shape, data)
        parts = indexer.tuple
        if isinstance(indexer, indexing.OuterIndexer):
            single = [np.array(one) for one in parts if np.isscalar(one)]
            axes = [one for one in parts if not np.isscalar(one)]
            places = single + [
                one.reshape(-1, *[1] * (len(axes) - axis - 1))
                for axis, one in enumerate(axes)
                if not isinstance(one, slice)
            ]
        else:  # The axes of its slices come last.
            added = [None for one in parts if isinstance(one, slice)]
            places = [one[(..., *added)] for one in parts if not isinstance(one, slice)]
        masks = [lazy(one == -1) for one in places if (one == -1).any()]
        return np.broadcast_to(functools.reduce(operator.or_, masks, lazy(False)), data.shape)

    return wrapper


def _unstacking(method: Callable[..., xr.Dataset]) -> Callable[..., xr.Dataset]:
    """It gives a copy of NumPy's arrays and a view of any other, which `a -= b` would change."""

    @functools.wraps(method)
    def wrapper(self: xr.Dataset, /, *arguments: Any, **options: Any) -> xr.Dataset:
        result = method(self, *arguments, **options)
        for name, one in result.variables.items():
            if isinstance(one._data, LazyArray) and one.dims != self.variables[name].dims:
                one.data = copy.copy(one.data)
        return result

    return wrapper


def wrap_foreign_calls() -> None:
    """Objects that have no values on the cluster behave as before."""
    module = sys.modules[xr.apply_ufunc.__module__]
    for name in APPLIERS:
        setattr(module, name, reading_early(_applying(getattr(module, name))))
    windows = type(xr.DataArray([0], dims="x").rolling(x=1))
    for name in vars(windows).keys() & ROLLERS:
        setattr(windows, name, _rolling(getattr(windows, name)))
    setattr(indexing, "create_mask", _masking(indexing.create_mask))
    setattr(xr.Dataset, "unstack", _unstacking(xr.Dataset.unstack))
