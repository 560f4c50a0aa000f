"""Lines up values that name their axes, such as a DataArray's, with the axes of an array."""

import re
from collections.abc import Callable, Container, Hashable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from tarn._agreement import agree, is_nearly_same, is_reordered
from tarn._coordinates import Coordinate, are_same
from tarn._sources import Source, are_default, source_of

BY_POSITION = "To go by position, give the plain values, as from np.asarray()"
YEAR = r"1[6-9]\d\d|2[0-2]\d\d"
CYCLES = re.compile("minute|hour|day|week|month|season|lead|step", re.IGNORECASE)

Dims = Sequence[Hashable]


@dataclass(frozen=True)
class Target:
    """The part of an array that some values are for."""

    dims: Dims  # A new axis has a name of its own, which is not text.
    shape: Sequence[int]
    array_dims: Dims
    coordinates: Callable[[], Mapping[Hashable, Coordinate]]  # Those that lie within the part.
    # Only of an append: the coordinates that must agree, whatever their axes. It also collects the
    # attributes that come with them, and under "" with the values.
    placing: Container[Hashable] | None = None
    meanings: list[tuple[str, Mapping[str, Any]]] = field(default_factory=list)

    def item(self, axis: int, index: int) -> "Target":
        """What one index along an axis leaves of the later axes."""

        def coordinates() -> Mapping[Hashable, Coordinate]:
            return {
                name: _picked(one, self.dims[axis], index)
                for name, one in self.coordinates().items()
                if set(one.dims).isdisjoint(self.dims[:axis])
            }

        rest = slice(axis + 1, None)
        return replace(self, dims=self.dims[rest], shape=self.shape[rest], coordinates=coordinates)


def _picked(whole: Coordinate, dim: Hashable, index: int) -> Coordinate:
    if dim not in whole.dims:
        return whole
    axis = whole.dims.index(dim)
    values = np.asarray(whole.values.take(index, axis, mode="clip"))
    return whole._replace(dims=whole.dims[:axis] + whole.dims[axis + 1 :], values=values)


def is_labelled(value: Any) -> bool:
    """Whether it, or any item if it is a list, says more than its numbers."""
    if isinstance(value, list | tuple):
        return not (len(value) and np.isscalar(value[0])) and any(map(is_labelled, value))
    if np.isscalar(value) or type(value) is np.ndarray:
        return False
    source = source_of(value)
    return bool(source.dims or source.attributes or source.is_strict)


def is_strict(value: Any) -> bool:
    """Whether it can't go by position."""
    source = source_of(value)
    return source.is_strict and bool(source.dims)


def aligned(value: Any, values: NDArray[Any], target: Target, loosely: bool = False) -> Any:
    """Puts the `values` of `value` in the target's order. Raises ValueError if they are of other
    places or times. `loosely` lets any value's axes have other names.
    """
    if not is_labelled(value):
        return values
    if isinstance(value, list | tuple):
        axis = len(target.dims) - values.ndim
        is_along = axis >= 0 and len(value) == target.shape[axis]
        items = [
            aligned(
                item, values[k, ...], target.item(axis, k) if is_along else target, loosely=True
            )
            for k, item in enumerate(value)
        ]
        return np.stack(np.broadcast_arrays(*items)) if is_along else _only(items)
    source = source_of(value)
    if loosely or are_default(target.array_dims):
        source = source._replace(is_strict=False)
    target.meanings.append(("", source.attributes))
    if len(source.dims) != values.ndim:
        return values
    if are_default(target.array_dims) and not target.coordinates():
        return values
    if not source.dims and target.placing is None:
        return values
    if not source.is_strict and _has_repeats(source.dims, target.dims):
        return values
    renamed, placed = ({}, {}) if source.is_strict else _places_of(source, target)
    axes = {**{dim: dim for dim in source.dims}, **renamed, **placed}
    lined = lined_up(values, [axes[dim] for dim in source.dims], target.dims)
    _check_coordinates(source, target, axes, renamed)
    if source.levels:
        _check_named_levels(source, target, axes)
    for dim in source.levels or placed:
        _check_axis(source, dim, target, axes[dim])
    return lined


def _only(items: list[NDArray[Any]]) -> NDArray[Any]:
    if len(items) != 1:
        raise ValueError(f"a list of {len(items)} does not fit the array's elements. {BY_POSITION}")
    return items[0]


def _has_repeats(*all_dims: Dims) -> bool:
    return any(len(set(dims)) < len(dims) for dims in all_dims)


def _may_be_misnamed(source: Source, dim: Hashable, target: Target) -> bool:
    """pandas gives the name of some dates to the hours or months that are taken from them."""
    given = source.coordinate(dim)
    if given is None or not given.is_of_table or given.quantity == "date":
        return False
    if given.sort != "other" and all(re.search(YEAR, str(one)) for one in given.values.flat):
        return False  # Each has a year.
    own = target.coordinates().get(dim)
    if not (own.quantity == "date" if own else re.search("time|date", str(dim), re.IGNORECASE)):
        return False
    if (dim, given.values.size) not in zip(target.dims, target.shape):
        return True
    # Durations and other text may well be the times, unless something else has a better claim.
    others = [source.coordinate(other) for other in source.dims if other != dim]
    if any(other is not None and other.quantity == "date" for other in others):
        return True
    if own is not None:
        rivals = [one for one in target.coordinates().values() if dim not in one.dims]
        return not agree(given, own) and any(agree(given, one) for one in rivals)
    as_long = [one for one, size in zip(target.dims, target.shape) if size == given.values.size]
    cycles = [one for one in as_long if one not in source.dims and CYCLES.search(str(one))]
    is_in_place = (dim, dim) in zip(reversed(source.dims), reversed(target.dims))
    if cycles and not is_in_place and not CYCLES.search(str(dim)):
        raise ValueError(
            f"the table's {dim!r} holds no dates, so it may be meant for the axis {dim!r} or for "
            f"{cycles[0]!r}. Convert it to dates, or rename it with rename_axis(). {BY_POSITION}"
        )
    return False


def _claims_of_levels(source: Source, dim: Hashable, target: Target, free: Dims) -> Dims:
    """The axes that the levels of a table's index are named after, or whose dates they hold."""
    levels = source.levels.get(dim, [])
    if len(levels) < 2:
        return []
    own = target.coordinates()
    named = [one for one in free if any(source.coordinate(one) is level for level in levels)]
    quantities = {level.quantity for level in levels} - {""}
    return named or [one for one in free if one in own and own[one].quantity in quantities]


def _places_of(source: Source, target: Target) -> tuple[dict[Any, Any], dict[Any, Any]]:
    """The target's axes for those whose names the array lacks: first for any that hold the same
    quantity, as `latitude` and `lat` do, and then for the rest, by their levels or by position.
    """
    strange = [
        dim
        for dim in source.dims
        if dim not in target.array_dims or _may_be_misnamed(source, dim, target)
    ]
    free = [dim for dim in target.dims if dim not in source.dims or dim in strange]
    renamed, placed = {}, {}
    for dim in strange:
        given = source.coordinate(dim)
        if given is None or not given.quantity:
            continue
        own = target.coordinates()
        alike = [one for one in free if one in own and own[one].quantity == given.quantity]
        if len(alike) == 1:
            renamed[dim] = alike[0]
            free.remove(alike[0])
    for dim in strange:
        if len(claims := _claims_of_levels(source, dim, target, free)) == 1:
            placed[dim] = claims[0]
            free.remove(claims[0])
    rest = [dim for dim in strange if dim not in renamed and dim not in placed]
    return renamed, placed | dict(zip(reversed(rest), reversed(free)))


def lined_up(values: NDArray[Any], own: Dims, dims: Dims) -> NDArray[Any]:
    """Gives `values`, whose axes are `own`, the axes `dims`, of length 1 where it lacks one."""
    if list(own) == list(dims):
        return values
    kept = [axis for axis, dim in enumerate(own) if dim in dims or values.shape[axis] != 1]
    names = [own[axis] for axis in kept]
    if any(dims.count(dim) != 1 or names.count(dim) != 1 for dim in names):
        raise ValueError(f"the axes {tuple(own)} do not fit the axes {tuple(dims)}. {BY_POSITION}")
    values = values.reshape([values.shape[axis] for axis in kept])
    values = values.transpose([names.index(dim) for dim in dims if dim in names])
    return values[(..., *(slice(None) if dim in names else None for dim in dims))]


def _check_coordinates(
    source: Source, target: Target, axes: Mapping[Any, Any], renamed: Mapping[Any, Any]
) -> None:
    own = target.coordinates()
    former = {new: old for old, new in renamed.items()}
    found = {name: source.coordinate(former.get(name, name)) for name in own}
    shared = {name: one for name, one in found.items() if one is not None}
    indexed = {name for name in shared if own[name].dims == (name,)}
    for name, given in shared.items():
        wanted, dims = own[name], [axes.get(dim, dim) for dim in given.dims]
        is_new = target.placing is not None and target.array_dims[0] in wanted.dims
        if given.is_of_table and (wanted.dims == (name,) and dims == [name]):
            continue  # It may go by another coordinate of the axis.
        if target.placing is not None:
            is_alike = given.sort == wanted.sort
            if is_alike and not (given.meaning or wanted.meaning):  # Times are compared as dates.
                target.meanings.append((str(name), given.attributes))
            matches = agree if is_new or not source.is_strict else is_nearly_same
            given = given._replace(dims=tuple(dims))
            if name in target.placing and not _can_follow(given, wanted, matches):
                _refuse(name, given, wanted)
        # Another coordinate counts where it is all that tells an axis's places apart.
        elif (
            dims and set(dims) == set(wanted.dims) and (name in indexed or indexed.isdisjoint(dims))
        ):
            values = lined_up(given.values, dims, wanted.dims)
            is_repeated = not source.is_strict and values.size == 1 < wanted.values.size
            given = given._replace(values=values)
            if is_repeated:
                continue
            if not (are_same(given, wanted) if source.is_strict else agree(given, wanted)):
                _refuse(name, given, wanted)


def _check_named_levels(source: Source, target: Target, axes: Mapping[Any, Any]) -> None:
    """One that has a coordinate's name and kind must agree with it, whatever else does."""
    for name, wanted in target.coordinates().items():
        given = source.coordinate(name)
        if given is not None and (axes[given.dims[0]],) == wanted.dims:
            if _is_of_kind(given, wanted) and not agree(given, wanted):
                _refuse(name, given, wanted)


def _is_of_kind(given: Coordinate, wanted: Coordinate) -> bool:
    if "date" in (given.quantity, wanted.quantity):
        return given.quantity == wanted.quantity
    return given.sort == wanted.sort


def _can_follow(given: Coordinate, wanted: Coordinate, matches: Callable[..., bool]) -> bool:
    """Whether they agree at every element. One may have axes along which the other is constant."""
    dims = list(dict.fromkeys([*wanted.dims, *given.dims]))
    first, second = (lined_up(one.values, one.dims, dims) for one in (given, wanted))
    if any(1 != one != other != 1 for one, other in zip(first.shape, second.shape)):
        return False
    first, second = np.broadcast_arrays(first, second)
    return matches(given._replace(values=first), wanted._replace(values=second))


def _check_axis(source: Source, dim: Hashable, target: Target, place: Hashable) -> None:
    """If the array names the elements along an axis, labels must name them in one of its ways."""
    own = {name: one for name, one in target.coordinates().items() if one.dims == (place,)}
    if not own or not target.shape[target.dims.index(place)]:
        return
    main = source.coordinate(dim)
    labels = source.levels.get(dim, [main] if main is not None and main.dims == (dim,) else [])
    names = sorted(own, key=lambda name: name != place)
    fitting = [given for given in labels if any(agree(given, own[name]) for name in names)]
    if len(fitting) < len(labels) and _distinct_rows(fitting) < _distinct_rows(labels):
        _refuse(names[0], labels[0], own[names[0]])
    if not labels and dim in source.levels and place in own:  # Its rows' numbers may be labels.
        rows = Coordinate((dim,), np.arange(own[place].values.size), {})
        if own[place].sort == "numbers" and is_reordered(rows, own[place]):
            _refuse(place, rows, own[place])


def _distinct_rows(levels: list[Coordinate]) -> int:
    return len(set(zip(*(level.values.tolist() for level in levels))))


def _refuse(name: Hashable, given: Coordinate, wanted: Coordinate) -> NoReturn:
    needs_dates = wanted.quantity == "date" != given.quantity
    form = (
        ", and convert the labels to dates, as with pd.to_datetime(labels, format=...)"
        * needs_dates
    )
    if not wanted.dims:
        form += ", or save the array again with that coordinate along its first axis"
    theirs, ours = (
        np.array2string(one.values.ravel(), 999, threshold=4, edgeitems=2)
        for one in (given, wanted)
    )
    units = f" {wanted.meaning['units']}" if wanted.meaning else ""
    raise ValueError(
        f"the values or the mask have another coordinate {name!r} than the array's elements: "
        f"{theirs} is not known to mean {ours}{units}. "
        f"Select or reorder them to match{form}. {BY_POSITION}"
    )
