"""Lines up values that name their axes, such as a DataArray's, with the axes of an array."""

import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

BY_POSITION = "To go by position, give the plain values, as from np.asarray()"
TIME_UNITS = re.compile(r"\ssince\s|^(day|hour|minute|(milli|micro|nano)?second)s$", re.IGNORECASE)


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


class Coordinate(NamedTuple):
    dims: tuple[str, ...]
    values: NDArray[Any]
    attributes: Mapping[str, Any]

    @property
    def meaning(self) -> dict[str, str]:
        """What says which times its numbers are, if they are times."""
        units = str(self.attributes.get("units", ""))
        if self.values.dtype.kind not in "iuf" or not TIME_UNITS.search(units):
            return {}
        return {
            key: self.attributes[key] for key in ("units", "calendar") if key in self.attributes
        }

    def decoded(self) -> NDArray[Any]:
        if not self.meaning:
            return self.values
        import xarray as xr

        numbers = xr.Dataset({"times": ("times", self.values, self.meaning)})
        return xr.decode_cf(numbers, decode_timedelta=True)["times"].values


def _comparable(values: NDArray[Any]) -> NDArray[Any]:
    """Dates of the real calendar become NumPy's, whichever class they are of."""

    def converted(item: Any) -> Any:
        if not hasattr(item, "isoformat"):
            return item
        calendar = getattr(item, "calendar", "proleptic_gregorian")
        if calendar in ("standard", "gregorian", "julian"):
            item = item.change_calendar("proleptic_gregorian")
        elif calendar != "proleptic_gregorian":
            return f"{item.isoformat()} in {calendar}"
        return np.datetime64(item.isoformat())

    return np.array([converted(item) for item in values]) if values.dtype == object else values


def are_same(given: Coordinate, wanted: Coordinate) -> bool:
    first, second = given.values, wanted.values
    # Plain numbers that have no units of their own are taken to be in the other's.
    has_other_units = given.meaning and wanted.meaning and given.meaning != wanted.meaning
    if has_other_units or first.dtype.kind in "mMO":
        first, second = _comparable(given.decoded()), _comparable(wanted.decoded())
    kinds = {first.dtype.kind, second.dtype.kind}
    if kinds == {"f"}:
        narrower = min(first.dtype, second.dtype)
        first, second = first.astype(narrower), second.astype(narrower)
    elif kinds.isdisjoint("mM"):
        return bool(first.tolist() == second.tolist())
    return len(kinds) == 1 and np.array_equal(first, second, equal_nan=True)


def check_coordinate(dim: str, given: Coordinate, wanted: Coordinate) -> None:
    """Raises ValueError unless the two stand for the same places or times."""
    if not are_same(given, wanted):
        raise ValueError(
            f"the values or the mask have another coordinate {dim!r} than the array's elements. "
            f"Select or reorder them to match. {BY_POSITION}"
        )
