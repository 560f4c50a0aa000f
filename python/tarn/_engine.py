"""The engine behind `xarray.open_dataset(name, engine="tarn")`."""

import uuid
from collections.abc import Iterable
from typing import Any, cast

import xarray as xr
from xarray.backends import BackendEntrypoint
from xarray.core import indexing

from tarn._engine_cache import CurrentCache
from tarn._xarray import members_of, merged


class VariableWithOwnKeys(xr.Variable):
    """xarray names Dask's tasks after a file's name and time. An array has no time, and its name
    may pass to another, so Dask would take the two for one.
    """

    __slots__ = ()

    def chunk(self, *arguments: Any, **options: Any) -> Any:
        for holder in options, options.get("from_array_kwargs") or {}:
            if holder.get("name"):
                holder["name"] += f"-{uuid.uuid4().hex}"
        return super().chunk(*arguments, **options)


def _close() -> None:
    """There is nothing to close, but open_mfdataset needs a function for it."""


class DatasetBeingOpened(xr.Dataset):
    """Once xarray has chunked it, it and its variables become plain ones."""

    __slots__ = ()

    def set_close(self, close: Any) -> None:
        for variable in self.variables.values():
            if isinstance(variable, VariableWithOwnKeys):
                cast(Any, variable).__class__ = xr.Variable
                if isinstance(variable._data, indexing.MemoryCachedArray):
                    variable._data = CurrentCache(variable._data.array)
        cast(Any, self).__class__ = xr.Dataset
        self.set_close(close or _close)


class TarnBackend(BackendEntrypoint):
    """Opens an array, or all the arrays directly under a prefix such as "era5/"."""

    description = "Open arrays on a Tarn cluster"

    def open_dataset(  # type: ignore[override]  # xarray reads the options from this signature.
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: Any = True,
        decode_times: Any = True,
        concat_characters: Any = True,
        decode_coords: Any = True,
        use_cftime: Any = None,
        decode_timedelta: Any = None,
    ) -> xr.Dataset:
        import tarn._datasets  # noqa: F401  # It has xarray read variables together.

        dataset = merged(
            members_of(str(filename_or_obj)),
            drop_variables=drop_variables,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            concat_characters=concat_characters,
            decode_coords=decode_coords,
            use_cftime=use_cftime,
            decode_timedelta=decode_timedelta,
        )
        for name, variable in dataset.variables.items():
            if name not in dataset.indexes:
                variable.__class__ = VariableWithOwnKeys
        dataset.__class__ = DatasetBeingOpened
        return dataset
