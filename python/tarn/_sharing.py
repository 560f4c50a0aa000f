"""Has xarray's variables share a LazyArray as they would one of NumPy's, or refuse a write."""

import functools
import sys
import traceback
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from xarray.core.indexing import PandasIndexingAdapter

from tarn._lazy import LazyArray
from tarn._lazy.times import in_unit_of
from tarn._origins import add_origins, marks_of, owner_of
from tarn._past_reads import UNKNOWN


def _plain(value: Any) -> Any:
    if isinstance(value, tuple):
        return tuple(map(_plain, value))
    return np.asarray(value) if isinstance(value, ReadValues) else value


class ReadValues(np.ndarray[Any, Any]):
    """NumPy's `ufunc.at` writes even to an array that is read-only. It can't to this one."""

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **options: Any) -> Any:
        if method == "at" and inputs[0] is self and not self.flags.writeable:
            raise ValueError("these values are a read-only copy. To edit one, take .values.copy()")
        options = {key: _plain(one) for key, one in options.items()}
        return getattr(ufunc, method)(*_plain(inputs), **options)

    def copy(self, order: Any = "C") -> Any:
        return _plain(self).copy(order)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return _plain(self).__reduce_ex__(protocol)

    def __repr__(self) -> str:
        return repr(_plain(self))


def _give_out(values: Any) -> bool:
    """The program may write anything to them. Gives whether their memory has marks."""
    if not marks_of([owner := owner_of(values)]):
        return False
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module, name = str(frame.f_globals.get("__name__")), frame.f_code.co_name
        if module.partition(".")[0] not in ("tarn", "xarray") or name.startswith("to_"):
            add_origins(owner, [UNKNOWN])
            break
        if module.startswith("xarray.") and name not in ("values", "__array__"):
            break  # It is for xarray's own use.
    return True


def _giving_out(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def wrapper(self: xr.DataArray) -> Any:
        values = method(self)
        if isinstance(values, np.ndarray):
            _give_out(values)
        return values

    return wrapper


def wrap_variables() -> None:
    """Objects that have no values on the cluster behave as before."""
    module = sys.modules[xr.Variable.__module__]
    convert, values = module.as_compatible_data, vars(xr.Variable)["values"]

    @functools.cache
    def held_as(dtype: np.dtype[Any]) -> np.dtype[Any]:
        """xarray gives NumPy's times one of the units that its own code expects."""
        with warnings.catch_warnings(action="ignore"):
            return convert(np.zeros(1, dtype)).dtype

    @functools.wraps(convert)
    def as_compatible_data(data: Any, *arguments: Any, **options: Any) -> Any:
        given = data.as_array() if isinstance(data, LazyArray) else data
        if isinstance(given, LazyArray) and given.dtype.kind in "mM":
            given = in_unit_of(held_as(given.dtype), given)
        return convert(
            np.asarray(given) if isinstance(given, ReadValues) else given, *arguments, **options
        )

    @functools.wraps(values.fget)
    def read(self: xr.Variable) -> Any:
        found = values.fget(self)
        # xarray's own `data` comes here for an index.
        is_numpys = isinstance(found, np.ndarray) and not isinstance(
            self._data, PandasIndexingAdapter
        )
        if is_numpys and _give_out(found):
            return np.lib.stride_tricks.as_strided(found)  # These are the program's own.
        is_copy = isinstance(self._data, LazyArray) and isinstance(found, np.ndarray)
        return found.view(ReadValues) if is_copy and found.ndim else found

    setattr(module, "as_compatible_data", as_compatible_data)
    setattr(xr.Variable, "values", values.getter(read))
    data = vars(xr.DataArray)["data"]
    setattr(xr.DataArray, "data", data.getter(_giving_out(data.fget)))
    setattr(xr.DataArray, "to_numpy", _giving_out(xr.DataArray.to_numpy))
