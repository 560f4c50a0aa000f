"""Brings all the variables of one of xarray's objects into Python from one snapshot."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import xarray as xr

from tarn import _native
from tarn._carrying import (
    chunked_in,
    computed_in,
    has_programs_values,
    make_programs_own,
    mark,
    origins_in,
    variables_of,
)
from tarn._errors import Conflict
from tarn._chunking import fill
from tarn._lazy import MOST_IMPLICIT_BYTES, LazyArray, read_together
from tarn._origins import natives, refuse_two_instants
from tarn._past_reads import UNKNOWN, PastRead
from tarn._staging import staged, wrap_writer
from tarn._transactions import Computation, at_one_instant, begin_output, open_computation

# With these, xarray reads the variables one after another. It has no hook to read them together.
METHODS = ("to_netcdf", "to_zarr", "to_dataframe", "to_dict", "to_pandas", "as_numpy")
READING_LESS = (("DataArray", "to_pandas"), ("DataTree", "to_dict"))
STORABLE = "?bBhHiIlLqQfd"  # NumPy's codes for these types.


def _note_origins(data: Any) -> None:
    computation, origins = open_computation(), origins_in(data)
    assert computation is not None
    refuse_two_instants(origins)
    computation.reads.note_origins(natives(origins))


def _read_into(computed: Sequence[xr.Variable]) -> None:
    for variable, values in zip(computed, read_together([one.data for one in computed])):
        variable.data = values


def _mark_loaded(variables: Sequence[tuple[xr.Variable, Any]], reads: list[PastRead]) -> None:
    """Each comes with the data that it had. A formula may have had older values in it."""
    for variable, data in variables if reads else ():
        if isinstance(variable._data, np.ndarray) and not isinstance(data, np.ndarray):
            mark(variable, reads + [UNKNOWN] * has_programs_values(data))


def _loading(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def wrapper(self: Any, *arguments: Any, **options: Any) -> Any:
        computed = computed_in(self)
        # Dask's chunks are all there before they are put together.
        needed = sum(one.nbytes for one in computed + 2 * chunked_in(self))
        if needed > (memory := _native.available_memory()):
            raise MemoryError(
                f"these values would take {needed >> 20} MiB in Python, which may use "
                f"{memory >> 20}. Keep them on the cluster with tarn.save(), or load a part"
            )
        unread = [(one, one._data) for one in variables_of(self)]

        def unload() -> None:
            for variable, data in unread:
                variable._data = data

        computations: list[Computation] = []
        is_outermost = open_computation() is None

        def load() -> Any:
            if is_outermost and (computation := open_computation()):
                computations.append(computation)
            unload()
            _note_origins(self)
            if computed:
                _read_into(computed)
            return method(self, *arguments, **options)

        try:
            result = at_one_instant(load)
        except Conflict:
            unload()
            raise
        if is_outermost:
            make_programs_own(self)
            _mark_loaded(unread, computations[-1].past_reads)
        return result

    return wrapper


@contextlib.contextmanager
def _chunks_held(objects: Sequence[Any], is_now: bool) -> Iterator[list[Any]]:
    """The nodes can't write files. So they compute into hidden arrays, which Dask then copies."""
    if not any(map(chunked_in, objects)):
        yield list(objects)
        return
    from tarn._graphs import chunked

    copies = [data.copy(deep=False) for data in objects]
    variables = [one for copy in copies for one in chunked_in(copy)]
    for one in variables:  # Newer versions take the units of chunked times only with a type.
        if one.dtype.kind in "mM" and hasattr(xr, "coders") and "dtype" not in one.encoding:
            one.encoding.pop("units", None)
    variables = [
        one for one in variables if is_now and one.ndim and one.size and one.dtype.char in STORABLE
    ]
    with staged([one.data for one in variables], fill) as arrays:
        for variable, array in zip(variables, arrays):
            variable.data = chunked(array, dict(enumerate(variable.data.chunks)))
        yield copies


def loaded(objects: Sequence[Any]) -> list[Any]:
    """Copies, whose values are NumPy's arrays wherever they were to be computed."""
    copies = [data.copy(deep=False) for data in objects]
    _read_into([variable for copy in copies for variable in computed_in(copy)])
    return copies


def settled(objects: Sequence[Any]) -> list[Any]:
    """Like `loaded`, within the limit on size. What has no values on the cluster stays as it is."""
    computed = {}
    for k, data in enumerate(objects):
        named = xr.DataArray(data) if isinstance(data, LazyArray) else data
        for variable in computed_in(named):
            variable.data.check_size()
            computed[k] = named
    results = list(objects)
    for k, copy in zip(computed, loaded(list(computed.values())) if computed else []):
        results[k] = copy.data if isinstance(objects[k], LazyArray) else copy
    return results


@contextlib.contextmanager
def _held(data: Any) -> Iterator[Any]:
    """Like `settled`, but what is too large for Python stays in hidden arrays."""
    if all(one.data.nbytes <= MOST_IMPLICIT_BYTES for one in computed_in(data)):
        yield settled([data])[0]
        return
    copy = data.copy(deep=False)
    computed = computed_in(copy)
    for variable in computed:
        if variable.dtype.kind in "mM":  # xarray encodes times in Python, all at once.
            variable.data.check_size()
    with staged([one.data for one in computed], fill) as arrays:
        for variable, array in zip(computed, arrays):
            variable.data = array if array.nbytes > MOST_IMPLICIT_BYTES else array.read()
        yield copy


def _method_on_one_snapshot(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def wrapper(self: Any, *arguments: Any, **options: Any) -> Any:
        return at_one_instant(functools.partial(call, self, *arguments, **options))

    def call(self: Any, /, *arguments: Any, **options: Any) -> Any:
        _note_origins(self)
        name = method.__name__
        if name not in ("to_netcdf", "to_zarr"):
            is_outline = name == "to_dict" and False in (*arguments[:1], options.get("data"))
            return method(self if is_outline else settled([self])[0], *arguments, **options)
        with _chunks_held([self], options.get("compute", True)) as (data,):
            with _held(data) if name == "to_zarr" else contextlib.nullcontext(
                settled([data])[0]
            ) as held:
                begin_output()
                return method(held, *arguments, **options)

    return wrapper


def wrap_xarray() -> None:
    """Objects that have no values on the cluster behave as before."""
    for kind in xr.Dataset, xr.DataArray, getattr(xr, "DataTree", None):
        for name in METHODS:
            if kind and hasattr(kind, name) and (kind.__name__, name) not in READING_LESS:
                setattr(kind, name, _method_on_one_snapshot(getattr(kind, name)))
    for kind in xr.Dataset, xr.Variable, getattr(xr, "DataTree", None):
        if kind:  # Their `compute` loads a copy, and a DataArray loads as a Dataset.
            setattr(kind, "load", _loading(getattr(kind, "load")))
    wrap_writer()
    save = xr.save_mfdataset

    @functools.wraps(save)
    def save_mfdataset(datasets: Iterable[Any], *arguments: Any, **options: Any) -> Any:
        given = list(datasets)

        def call() -> Any:
            _note_origins(given)
            with _chunks_held(given, options.get("compute", True)) as held:
                ready = settled(held)
                begin_output()
                return save(ready, *arguments, **options)

        return at_one_instant(call)

    save_mfdataset.__module__ = xr.__name__  # It is pickled by that name.
    xr.save_mfdataset = save_mfdataset
