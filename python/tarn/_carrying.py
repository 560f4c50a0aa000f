"""Passes the origins of values in the program's memory from xarray's operands to its results."""

import sys
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core.indexes import PandasIndex
from xarray.core.indexing import ExplicitlyIndexed

from tarn._engine_cache import CurrentCache, is_still_stored
from tarn._lazy import LazyArray, is_dasks, lazy
from tarn._origins import Origin, add_origins, are_any_held, drop_marks, marks_of, owner_of
from tarn._past_reads import UNKNOWN, PastRead, forget_refused_reads

# Where the objects that `groupby`, `rolling`, `weighted` and the like give have their values.
OPERANDS = "_obj", "_original_obj", "obj", "weights"


def variables_of(data: Any) -> list[xr.Variable]:
    if isinstance(data, xr.Variable):
        return [data]
    if isinstance(data, xr.DataArray):
        return [data.variable, *data.coords.variables.values()]
    is_tree = isinstance(data, getattr(xr, "DataTree", ()))
    parts = [data] if isinstance(data, xr.Dataset) else data.subtree if is_tree else []
    return [one for part in parts for one in part.variables.values()]


def computed_in(data: Any) -> list[xr.Variable]:
    # To ask for `data` would read a variable of a file.
    return [one for one in variables_of(data) if isinstance(one._data, LazyArray)]


def chunked_in(data: Any) -> list[xr.Variable]:
    """Those whose values are Dask's, and come from the cluster's."""
    graphs = sys.modules.get("tarn._graphs")
    return [
        one
        for one in variables_of(data)
        if graphs and is_dasks(one._data) and graphs.reads_cluster(one.data.dask)
    ]


def rank_of(value: Any) -> int:
    """0 for anything but an array."""
    return rank if isinstance(rank := getattr(value, "ndim", 0), int) else 0


def has_programs_values(data: Any) -> bool:
    """Whether a variable's values have any array in them that the program held."""
    if isinstance(data, LazyArray):
        return data.expression.holds_values
    if not is_dasks(data):
        return not is_still_stored(data)
    from tarn._graphs import reads_cluster

    held = (layer.values() for layer in data.dask.layers.values() if layer.is_materialized())
    chunks = (getattr(one, "value", one) for values in held for one in values)
    return not reads_cluster(data.dask) or any(map(rank_of, chunks))


def depending(result: Any, make_depend: Callable[[LazyArray], LazyArray]) -> Any:
    """Adds a condition to whatever the cluster has still to compute in the result."""
    if not computed_in(result) and not chunked_in(result):
        return result
    result = result.copy(deep=False)  # It may share its variables with an operand.
    for variable in computed_in(result):
        variable.data = make_depend(variable.data)
    for variable in chunked_in(result):
        from tarn._graphs import reading_too

        variable.data = reading_too(variable.data, make_depend(lazy([])))
    return result


def _indexes_of(data: Any) -> list[Any]:
    """They may have other copies of their values than their variables do."""
    return list(data._indexes.values()) if isinstance(data, xr.DataArray | xr.Dataset) else []


def _holders_in(value: Any) -> Iterator[object]:
    """NumPy's arrays that own memory, also under an index, the engine's variables, and the layers
    of Dask's graphs. It reads nothing.
    """
    if isinstance(value, np.ndarray):
        yield owner_of(value)
    elif isinstance(value, pd.MultiIndex):
        yield from _holders_in(list(value.codes))
    elif isinstance(value, pd.Index):
        values = vars(value).get("_data")  # A range has none.
        yield from _holders_in(getattr(values, "_ndarray", values))
    elif isinstance(value, PandasIndex):
        yield from _holders_in(value.index)
    elif isinstance(value, ExplicitlyIndexed):
        if isinstance(value, CurrentCache):
            yield value
        yield from _holders_in(getattr(value, "array", None))
    elif isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _holders_in(item)
    elif variables := variables_of(value):
        yield from _holders_in(_indexes_of(value))
        for data in (one._data for one in variables):
            layers = getattr(data.dask, "layers", {}) if is_dasks(data) else {}
            yield from layers.values() or _holders_in(data)
    elif type(value).__module__.startswith("xarray."):
        yield from _holders_in([getattr(value, name, None) for name in OPERANDS])


def marks_in(value: Any) -> list[Origin | PastRead]:
    return marks_of(_holders_in(value)) if are_any_held() else []


def origins_in(value: Any) -> list[Origin]:
    return [one for one in marks_in(value) if isinstance(one, Origin)]


def past_reads_in(value: Any) -> list[PastRead]:
    return [one for one in marks_in(value) if isinstance(one, PastRead)]


def has_unknown_values(value: Any, name: str | None = None) -> bool:
    """Whether it has any of the program's, of which no mark says all that they come from. If a
    name is given, a mark must be of that array. Indexes and single numbers don't count.
    """
    if isinstance(value, list | tuple | dict):
        items = value.values() if isinstance(value, dict) else value
        is_data = isinstance(value, list) and any(isinstance(one, int | float) for one in value[:1])
        return is_data or any(has_unknown_values(one, name) for one in items)
    if isinstance(value, xr.Dataset):
        return has_unknown_values([value.variables[key] for key in value.data_vars], name)
    if isinstance(value, xr.DataArray):
        value = value.variable
    if isinstance(value, xr.IndexVariable | pd.Index) and name is None or not rank_of(value):
        is_holder = type(value).__module__.startswith("xarray.") and not variables_of(value)
        return is_holder and has_unknown_values([getattr(value, one, None) for one in OPERANDS])
    if not has_programs_values(data := value._data if isinstance(value, xr.Variable) else value):
        return False
    reads = [] if is_dasks(data) else past_reads_in(value)  # Dask's own operations mark nothing.
    return UNKNOWN in reads or not any(name in (None, one.name) for one in reads)


def _by_id(value: Any) -> dict[int, object]:
    return {id(holder): holder for holder in _holders_in(value)}


def mark(result: Any, origins: Sequence[Origin | PastRead], operands: Any = ()) -> None:
    """What the result shares with its operands stays as it was."""
    shared = _by_id(operands)
    for key, holder in _by_id(result).items():
        if key not in shared:
            add_origins(holder, origins)


def make_programs_own(data: Any) -> None:
    """Its variables keep their memory, but no longer lead to its owner, which has the origins.
    Past reads stay, until a save has been refused for them.
    """
    forget_refused_reads()
    for variable in variables_of(data):
        if isinstance(variable._data, np.ndarray) and marks_in(variable):
            kept = [one for one in past_reads_in(variable) if not one.is_refused]
            variable.data = np.lib.stride_tricks.as_strided(variable.data)
            mark(variable, kept)
    indexed = [one for one in variables_of(data) if isinstance(one._data, ExplicitlyIndexed)]
    for holder in _holders_in([indexed, _indexes_of(data)]):  # Others may share these.
        drop_marks(holder)
