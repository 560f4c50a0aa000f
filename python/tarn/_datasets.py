"""xarray's objects over values that stay on the cluster."""

import functools
from collections.abc import Callable, Hashable, Mapping
from typing import Any, Literal, TypeVar

import numpy as np
import xarray as xr

from tarn import _native
from tarn._array import Array, open
from tarn._attributes import native_attributes, native_numbers
from tarn._carrying import origins_in
from tarn._chunking import fill, wrap_chunk
from tarn._early_reads import wrap_operations
from tarn._errors import Conflict, Error
from tarn._foreign_code import wrap_foreign_calls
from tarn._growing import append_to
from tarn._indexers import wrap_indexing
from tarn._lazy import LazyArray, is_dasks, lazy
from tarn._members import keep_other_variables, split
from tarn._near_times import wrap_alignment
from tarn._origins import natives, refuse_two_instants, waive_origins
from tarn._replacing import blame, check_past_reads, check_sources_keep_names
from tarn._sharing import wrap_variables
from tarn._staging import add_computed
from tarn._time_variables import (
    check_exact,
    checked,
    encoded_on_cluster,
    holds_times,
    keep_on_cluster,
)
from tarn._together import wrap_xarray
from tarn._transactions import needed_by_step, own_step, saved_alone, unremembered
from tarn._xarray import ENCODING, RESOLUTION, UNLISTED, members_of, merged

Labelled = TypeVar("Labelled", xr.Dataset, xr.DataArray)
FEW_ROWS = 100
ROW_WORTH_A_BLOCK = 1024  # Elements. An array that grows has a block for each row.

wrap_xarray()
wrap_indexing()
wrap_foreign_calls()
wrap_variables()
wrap_alignment()
wrap_chunk()
wrap_operations()


def open_dataset(name: str, chunks: Any = None, **options: Any) -> xr.Dataset:
    """Opens an array, or all those directly under a prefix, to be computed with on the cluster.

    With `chunks`, as for `Dataset.chunk`, its values are Dask's arrays. The options are those of
    `xarray.decode_cf`, such as `decode_times`.
    """
    return _in_chunks(_dataset_of(members_of(name), **options), chunks)


def _in_chunks(dataset: xr.Dataset, chunks: Any) -> xr.Dataset:
    """Coordinates are in Python already, and stay as they are."""
    if chunks is None:
        return dataset
    for name, variable in dataset.chunk(chunks).variables.items():
        if isinstance(dataset.variables[name]._data, LazyArray):
            dataset.variables[name].data = variable.data
    return dataset


def _dataset_of(members: list[Array], **options: Any) -> xr.Dataset:
    dataset = merged(members, **options)
    for member in members:
        variable = dataset.variables.get(member._variable_name)
        if variable is None or isinstance(variable, xr.IndexVariable):  # An index has been read.
            continue
        values = lazy(member).reshape(variable.shape)
        variable.encoding.pop("dtype", None)  # After `a /= 30`, xarray would still write integers.
        if variable.dtype.kind in "mMO":
            unremembered(functools.partial(keep_on_cluster, variable, values, member.name))
        else:
            variable.data = values.astype(bool) if variable.dtype == bool else values
    return dataset


def open_dataarray(name: str, chunks: Any = None, **options: Any) -> xr.DataArray:
    """Like `open_dataset`, for one array."""
    array = open(name)
    return _in_chunks(_dataset_of([array], **options), chunks)[array._variable_name]


def load(data: Labelled) -> Labelled:
    """Computes a DataArray or Dataset, and returns a copy whose values are NumPy's arrays."""
    return data.compute()


@needed_by_step()
def save(
    data: Labelled,
    name: str,
    mode: Literal["w-", "w", "a"] = "w-",
    append_dim: Hashable | None = None,
) -> Labelled:
    """Computes a DataArray into a new array, with its coordinates and attributes, and opens that.

    A Dataset's variables are computed together, and saved under the prefix `name`. Others see all
    that is saved or nothing. Raises Error if a name is taken, unless `mode` is "w". The new array
    then replaces the old one, which `data` may read. Raises Conflict if another program changes
    that meanwhile. With `append_dim`, it adds to the end of the array, or makes one that can grow.
    """
    if mode not in ("w-", "w") and (mode != "a" or append_dim is None):
        raise ValueError(
            f'the mode is "w-" to make a new array or "w" to replace one, not {mode!r}. '
            'Give "a" only with append_dim'
        )
    if isinstance(data, xr.DataArray):
        key: Hashable = name.rpartition("/")[2]
        members = {name: (data.to_dataset(name=key), key)}
        return _save(members, mode, append_dim, lambda all: all[key])
    folder = name.removesuffix("/") + "/"
    if (mode == "w" or append_dim is not None) and _native.exists(name):
        raise ValueError(
            f"{name!r} is an array, and a Dataset would go under {folder!r} and leave it as it is. "
            f"Save one of its variables, or give the prefix that the array is under"
        )
    parts = split(data, folder, replaces=mode == "w", grows=append_dim is not None)
    members = {f"{folder}{key}": (part, key) for key, part in parts.items()}
    return _save(members, mode, append_dim, lambda all: all)


def _save(
    members: dict[str, tuple[xr.Dataset, Hashable]],
    mode: str,
    append_dim: Hashable | None,
    wanted: Callable[[xr.Dataset], Labelled],
) -> Labelled:
    """Opens them before they are published, so that nothing can fail afterwards."""

    def opened(arrays: list[Array]) -> Labelled:
        try:
            return wanted(_dataset_of(arrays))
        except (OverflowError, ValueError):  # xarray can't decode such units as "months since".
            return wanted(_dataset_of(arrays, decode_times=False))

    def add(made: _native.Unpublished, reads: _native.ReadSet) -> Labelled:
        for name in members:
            _native.refuse_anothers_name(name)
            if mode != "w" and _native.exists(name):
                raise Error(
                    f'{name!r} already exists. Choose another name, or give mode="w" to replace it'
                )
        reads.note_origins(origins)
        ready = {
            name: (dataset if append_dim is None else _ready_to_grow(dataset, key, append_dim), key)
            for name, (dataset, key) in members.items()
        }
        try:
            replaced = made.replace(list(members), reads) if mode == "w" else []
            growing = [] if append_dim is None else list(members)
            for old in replaced:
                dataset, key = ready[old.name]
                if append_dim is None and _goes_on_growing(old, dataset[key]):
                    growing.append(old.name)
                    ready[old.name] = _with_lasting_units(dataset, dataset[key].dims[0]), key
            arrays = {name: _new_array(*one, name) for name, one in ready.items()}
            saved = {one for dataset, _ in members.values() for one in dataset.variables}
            for old in replaced:
                keep_other_variables(old, arrays[old.name], saved)
            added = add_computed(made, list(arrays.values()), fill, growing)
            check_sources_keep_names(replacing, reads)
            for name, values in replacing.items():
                check_past_reads(values, name, reads)
            return opened(added)
        except BaseException:
            made.discard()  # It may hold a part of this save, so a step can't go on.
            raise

    def save_alone(reads: _native.ReadSet) -> Labelled | Array:
        (name, (dataset, key)), *_ = members.items()
        if append_dim is not None and mode != "w" and _native.exists(name):
            reads.note_origins(origins)
            return append_to(open(name), dataset, key, append_dim, reads)
        made = _native.Unpublished()
        result = add(made, reads)
        made.publish(reads)
        return result

    def waive() -> None:
        for name in members:
            waive_origins(name)
        for origin in origins:  # Other threads may have computed them.
            if origin.name in members:
                origin.waive()

    replacing = {name: all.variables[key] for name, (all, key) in members.items() if mode == "w"}
    refuse_two_instants(origins_in(members))
    step, origins = own_step(), natives(origins_in(members))
    if append_dim is not None and (len(members) > 1 or step):
        raise ValueError("arrays grow one at a time, and outside a step. Append each by itself")
    try:
        result = add(step.made, step.reads) if step else saved_alone(save_alone)
    except Conflict:
        for name, values in replacing.items():
            blame(values, name)
        raise
    if step:
        step.once_saved.append(waive)
    elif not isinstance(result, Array):  # An append leaves the array its name.
        waive()
    return opened([result]) if isinstance(result, Array) else result


def _ready_to_grow(dataset: xr.Dataset, key: Hashable, dim: Hashable) -> xr.Dataset:
    if dataset[key].dims[:1] != (dim,) or dataset[key].ndim > 4:
        raise ValueError(f"an array that grows has up to four axes, and {dim!r} must be the first")
    return _with_lasting_units(dataset if is_dasks(dataset[key].data) else dataset.compute(), dim)


def _goes_on_growing(old: _native.Handle, new: xr.DataArray) -> bool:
    """A short array may have the blocks of one that grows by chance, which suit no long one."""
    shape = old.growing_shape
    if not shape or new.ndim != len(shape) or new.dims[0] != old.dimensions[0]:
        return False
    if len(new) <= max(shape[0], FEW_ROWS):
        return True
    is_cheap = len(new) <= 2 * shape[0] or new.size >= len(new) * ROW_WORTH_A_BLOCK
    return is_cheap and shape[0] != 1 and [*new.shape[1:]] == shape[1:]


def _with_lasting_units(dataset: xr.Dataset, dim: Hashable) -> xr.Dataset:
    ready = dataset.copy(deep=False)
    for variable in ready.variables.values():
        if dim in variable.dims and holds_times(variable) and variable.dtype.kind != "m":
            variable.encoding.setdefault("units", "seconds since 1970-01-01")  # For any to come.
    return ready


def _check(values: xr.DataArray, name: str) -> None:
    if not values.ndim:
        raise ValueError(
            f"an array has at least one axis, and {name!r} would have none. A single value can be "
            f"read with float()"
        )
    for key in ENCODING:
        if key in values.attrs and np.all(values.attrs[key] == values.attrs[key]):  # Not NaN.
            raise ValueError(
                f"the values for {name!r} still have the attribute {key}, and an array holds only "
                f"decoded values. Apply it with xarray.decode_cf(), or delete it"
            )


def _new_array(dataset: xr.Dataset, key: Hashable, name: str) -> tuple[Any, ...]:
    """As `add_computed` takes it. The dataset's other variables become the labels of `key`."""
    dataset = dataset.copy(deep=False)
    for label, variable in dataset.variables.items():
        if is_dasks(variable._data) and (label != key or variable.dtype.kind not in "biuf"):
            variable.load()
    main = dataset[key]
    _check(main, name)
    numbers = _numbers_for(main.variable, name)
    values = numbers.data if is_dasks(numbers.data) else lazy(numbers.data)
    attributes = _attributes_of(numbers)
    if main.encoding.get("grid_mapping") in main.coords:  # decode_coords="all" moves it there.
        attributes.setdefault("grid_mapping", main.encoding["grid_mapping"])
    others = [str(one) for one in main.coords if one not in main.dims]
    if others := [one for one in others if not UNLISTED.search(one)]:
        attributes["coordinates"] = " ".join(others)
    given = {label: _storable(one) for label, one in dataset.drop_vars(key).variables.items()}
    known = {label: one for label, one in given.items() if not isinstance(one.data, LazyArray)}
    given.update(_as_numbers(known))
    for label, variable in known.items():
        if variable.dtype.kind == "M" and (
            variable.dtype != "M8[ns]" or RESOLUTION in variable.attrs
        ):
            given[label].attrs[RESOLUTION] = np.datetime_data(variable.dtype)[0]
    given.update({label: encoded_on_cluster(given[label]) for label in given.keys() - known.keys()})
    labels = {str(label): _label_of(str(label), variable) for label, variable in given.items()}
    dims = [str(dim) for dim in main.dims]
    return (
        name,
        values,
        values.shape,
        dims,
        native_attributes(attributes),
        labels,
        native_attributes(dataset.attrs),
    )


def _storable(label: xr.Variable) -> xr.Variable:
    """The intervals that `groupby_bins` gives become text, such as "(0, 90]"."""
    if label.dtype.kind == "O" and label.size and hasattr(label.values.flat[0], "closed_left"):
        return xr.Variable(label.dims, np.asarray(label.values, object).astype(str), label.attrs)
    return label


def _numbers_for(variable: xr.Variable, name: str) -> xr.Variable:
    if isinstance(variable.data, LazyArray):
        return encoded_on_cluster(variable)
    if not holds_times(variable):
        return variable
    return checked(variable, _as_numbers({name: variable.to_base_variable()})[name], name)


def _attributes_of(variable: xr.Variable) -> dict[Any, Any]:
    """Booleans are marked as xarray marks them in a file."""
    return {**variable.attrs, **({"dtype": "bool"} if variable.dtype == bool else {})}


def _as_numbers(variables: Mapping[Any, xr.Variable]) -> dict[Any, xr.Variable]:
    """Times keep the units that they were read in, if those hold them exactly. The rest of their
    encoding suited the values that they had then, and might round these.
    """

    def encoded_with(*keys: str) -> Any:
        copies = {name: variable.copy(deep=False) for name, variable in variables.items()}
        for copy in copies.values():
            copy.encoding = {key: copy.encoding[key] for key in keys if key in copy.encoding}
        return xr.conventions.cf_encoder(copies, {})[0]

    encoded: dict[Any, xr.Variable] = encoded_with("units", "calendar")
    times = [name for name, variable in variables.items() if "units" in variable.encoding]
    decoded: Any = xr.decode_cf(xr.Dataset(encoded)).variables if times else {}
    if not all(decoded[name].equals(variables[name]) for name in times):
        encoded = encoded_with("calendar")
    for name in times:  # Those that float32 has rounded stay known as such.
        if variables[name].encoding.get("dtype") == np.float32 and encoded[name].dtype == float:
            narrow = encoded[name].copy(data=encoded[name].values.astype(np.float32))
            if xr.decode_cf(xr.Dataset({name: narrow})).variables[name].equals(variables[name]):
                encoded[name] = narrow
    check_exact(variables, encoded)
    return encoded


def _label_of(name: str, variable: xr.Variable) -> "_native.Label":
    stored: Any
    if isinstance(variable.data, LazyArray):
        stored = variable.data
    elif variable.dtype.kind in "iuf":
        stored = native_numbers(variable.values)
    else:
        stored = variable.values.ravel().tolist()
        if not all(isinstance(item, str) for item in stored):
            raise TypeError(
                f"the coordinate {name!r} holds neither numbers, times nor text, so it can't be "
                f"stored. Convert it, or drop it"
            )
    attributes = _attributes_of(variable)
    if np.isnan(attributes.get("_FillValue", 0)):
        del attributes["_FillValue"]  # xarray gives one to every variable of floats.
    return (
        list(map(str, variable.dims)),
        list(variable.shape),
        stored,
        native_attributes(attributes),
    )
