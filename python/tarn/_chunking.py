"""Has `.chunk()` turn values on the cluster into Dask's arrays, which compute there too."""

import functools
from collections.abc import Mapping
from typing import Any

import xarray as xr

from tarn._array import Array
from tarn._lazy import LazyArray
from tarn._local_schedulers import wrap_local_schedulers


def _by_axis(variable: xr.Variable, chunks: Any) -> dict[int, Any]:
    if isinstance(chunks, Mapping):
        sizes = {variable.dims.index(dim): size for dim, size in chunks.items()}
    elif isinstance(chunks, tuple | list):
        sizes = dict(enumerate(chunks))
    else:
        sizes = {} if chunks is None else dict.fromkeys(range(variable.ndim), chunks)
    return {axis: -1 if size is None else size for axis, size in sizes.items()}


def fill(values: list[Any], arrays: list[Array]) -> None:
    from tarn._graphs import Filling

    Filling(values).fill(arrays)


def wrap_chunk() -> None:
    """Objects that have no values on the cluster behave as before."""
    chunk = xr.Variable.chunk

    @functools.wraps(chunk)
    def wrapper(self: xr.Variable, chunks: Any = {}, *arguments: Any, **options: Any) -> Any:
        if not isinstance(self._data, LazyArray):
            result = chunk(self, chunks, *arguments, **options)
            wrap_local_schedulers()  # It may be a variable of the engine's.
            return result
        from tarn._graphs import chunked

        sizes = chunks or {dim: size for dim, size in options.items() if dim in self.dims}
        return self.copy(deep=False, data=chunked(self._data, _by_axis(self, sizes)))

    setattr(xr.Variable, "chunk", wrapper)
