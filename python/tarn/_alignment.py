"""Lines up values that name their axes, such as a DataArray's, with the axes of an array."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

BY_POSITION = "To go by position, give the plain values, as from np.asarray()"


def names_of(value: object) -> tuple[str, ...]:
    """The names of a value's axes, or none if they are only the default ones."""
    dims = tuple(getattr(value, "dims", ()))
    return () if all(dim == f"dim_{axis}" for axis, dim in enumerate(dims)) else dims


def lined_up(values: NDArray[Any], own: Sequence[str], dims: Sequence[str | None]) -> NDArray[Any]:
    """Gives `values`, whose axes are `own`, the axes `dims`, of length 1 where it lacks one."""
    if list(own) == list(dims):
        return values
    kept = [axis for axis, dim in enumerate(own) if dim in dims or values.shape[axis] != 1]
    names = [own[axis] for axis in kept]
    if any(dims.count(dim) != 1 or names.count(dim) != 1 for dim in names):
        raise ValueError(f"the axes {tuple(own)} do not fit the axes {tuple(dims)}. {BY_POSITION}")
    values = values.reshape([values.shape[axis] for axis in kept])
    values = values.transpose([names.index(dim) for dim in dims if dim in names])
    return values[tuple(slice(None) if dim in names else None for dim in dims)]


def check_coordinate(
    dim: str, given: Any, wanted: NDArray[Any], attributes: Mapping[str, Any]
) -> None:
    """Raises ValueError unless the coordinate `given` has the values `wanted`."""
    values = np.asarray(given)
    if values.dtype.kind in "mMO":
        import xarray as xr  # Only its values have decoded times.

        described = {key: attributes[key] for key in ("units", "calendar") if key in attributes}
        wanted = xr.decode_cf(xr.Dataset({dim: (dim, wanted, described)}))[dim].values
    if values.dtype.kind == wanted.dtype.kind == "f":
        narrower = min(values.dtype, wanted.dtype)
        same = np.array_equal(values.astype(narrower), wanted.astype(narrower), equal_nan=True)
    else:
        same = values.tolist() == wanted.tolist()
    if not same:
        raise ValueError(
            f"the values have another coordinate {dim!r} than the elements that they would "
            f"replace. Select or reorder them to match. {BY_POSITION}"
        )
