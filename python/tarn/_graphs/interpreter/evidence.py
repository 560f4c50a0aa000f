"""Keeps what a few tasks were given and what they gave, for the witness in their program."""

import contextlib
import enum
import itertools
import random
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

from . import world
from .chance import chance
from .channel import worker
from .copying import ATOMS, space_of

DEEPEST = 12
MOST_LEAVES = 100_000
MOST_BYTES = 256 << 20  # Of one task's inputs or result, and of a bundle's earlier ones.
BY_TEXT = "decimal", "fractions", "datetime", "cftime", "pathlib", "pandas"
NOTHING, ZEROS, DATA = range(3)  # What a chunk holds.


class Plan(NamedTuple):
    """For one bundle. Its Summary goes in the first place, and each task has the two next."""

    place: int
    tasks: list[int]
    is_whole: bool  # Otherwise it has only the Summary.

    def places(self) -> range:
        return range(self.place, self.place + 1 + 2 * len(self.tasks) * self.is_whole)


class Summary(NamedTuple):
    holding: int
    seconds: list[float]  # Of each task whose records are there.


def _parts_of(value: Any) -> Any:
    """What counts in it, by key, or None if it has no parts."""
    import numpy as np

    home = str(type(value).__module__).partition(".")[0]
    if isinstance(value, np.ma.MaskedArray):
        return {"mask": np.ma.getmaskarray(value), "values": value.compressed()}.items()
    if isinstance(value, np.ndarray):
        return enumerate(np.asarray(value).flat) if value.dtype.hasobject else None
    if isinstance(value, list | tuple):
        return enumerate(value)
    if home == "xarray" and hasattr(value, "dims"):
        named = getattr(value, "variables", None) or {**getattr(value, "coords", {}), "": value}
        # To ask for `data` would read a variable of a file.
        return (
            (key, (one.dims, getattr(one, "variable", one)._data)) for key, one in named.items()
        )
    if home == "pandas" and hasattr(value, "to_numpy") and hasattr(value, "shape"):
        return enumerate(np.asarray(one) for one in (value, *getattr(value, "axes", ())))
    if isinstance(value, Mapping):
        return (
            (key if type(key) in ATOMS else k, one) for k, (key, one) in enumerate(value.items())
        )
    if isinstance(value, (*ATOMS, np.generic, enum.Enum, set, frozenset)) or home in BY_TEXT:
        return None
    public = {} if callable(value) or type(value) is type(time) else space_of(value)
    return ((key, one) for key, one in public.items() if not str(key).startswith("_"))


def _leaves(value: Any, path: tuple[Any, ...]) -> Iterator[tuple[Any, Any]]:
    import numpy as np

    if (parts := _parts_of(value)) is not None:
        yield path, "list" if isinstance(value, list | tuple) else type(value).__name__
        for key, one in parts if len(path) < DEEPEST else ():
            yield from _leaves(one, (*path, key))
    elif isinstance(value, np.ndarray | np.generic | float | complex):
        yield path, np.asarray(value)
    elif isinstance(value, set | frozenset):
        yield path, repr(sorted(repr(one) for one in value if type(one) in ATOMS))
    else:
        yield path, value if type(value) in ATOMS else str(value)


def leaves(value: object) -> dict[Any, Any]:
    """Its arrays, numbers and texts, by their paths. Code and private attributes don't count."""
    return dict(itertools.islice(_leaves(value, ()), MOST_LEAVES))


def _arrays_in(value: object) -> list[Any]:
    with contextlib.suppress(Exception):
        return [one for one in leaves(value).values() if hasattr(one, "nbytes")]
    return []


def _holding(arrays: list[Any]) -> int:
    import numpy as np

    chunk = max(arrays, key=lambda one: one.nbytes)
    if chunk.dtype.kind not in "biufc" or not chunk.size:
        return DATA
    is_finite = np.isfinite(chunk)
    return DATA if np.any(chunk, where=is_finite) else ZEROS if is_finite.any() else NOTHING


class _Recorder(world.ResultCopier):
    keeps_layouts = True


class Evidence:
    """Of one bundle. `draws` reports on its copies of the program's generators."""

    def __init__(self, plan: Plan | None, draws: Callable[[], object]) -> None:
        self._plan, self._draws = plan or Plan(0, [], False), draws
        self._unused = list(self._plan.places()) if plan else []
        self._holding: int | None = None
        self._seconds, self._bytes = list[float](), 0
        self._is_open = self._plan.is_whole

    def _keep(self, place: int, value: object, arrays: list[Any]) -> bool:
        size = sum(one.nbytes for one in arrays)
        self._bytes += size
        with contextlib.suppress(Exception):
            if size <= MOST_BYTES:
                worker.keep(place, value, _Recorder())
                self._unused.remove(place)
        return place not in self._unused

    def run(
        self, task: int, function: Callable[..., Any], inputs: dict[Any, int], values: Any
    ) -> Any:
        given = {key: values[one] for key, one in inputs.items()}
        if task not in self._plan.tasks or not (self._is_open or self._holding is None):
            return function(given)
        if (arrays := _arrays_in(list(given.values()))) and self._holding is None:
            self._holding = _holding(arrays)
        place = self._plan.place + 1 + 2 * len(self._seconds)
        if self._is_open:
            import numpy.random

            # The witness has the results of its earlier tasks.
            others = {key: one for key, one in given.items() if inputs[key] not in self._plan.tasks}
            states = chance.position, random.getstate(), numpy.random.get_state(), self._draws()
            self._is_open = self._bytes <= MOST_BYTES and self._keep(
                place, (others, states), arrays
            )
            del others
        del arrays
        began, result = time.monotonic(), function(given)
        if self._is_open:
            self._seconds.append(time.monotonic() - began)
            self._keep(place + 1, (result,), _arrays_in(result))
        return result

    def finish(self) -> None:
        holding = DATA if self._holding is None else self._holding
        for place in self._unused:
            summary = tuple(Summary(holding, self._seconds)) if place == self._plan.place else None
            worker.keep(place, summary, world.ResultCopier())
