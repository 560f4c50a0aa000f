"""Deals with seeded generators of random numbers that a module makes by itself, and keeps.

Each bundle would make the same one anew. So each reports where it has left any. If two name one
place and seed, the graph runs again. Those bundles then rehearse: they run once to make the
generator, give it a stream, and run again. Code that seeds it at each use is none the wiser.

This file travels with the tasks, as does all of Tarn's that it uses.
"""

import collections
import contextlib
import gc
import itertools
import random
import sys
import threading
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from tarn._graphs.generators import Path, generator_at, generators_in, give_stream, is_own, state_of

Key = tuple[Path, str]  # Its place, and its seed if that can be told.
Plan = dict[int, dict[Key, int]]  # For each bundle that rehearses, the numbers of its streams.
Imported = dict[int, tuple[Any, bytes]]  # Those that imports have made, with their states, by id.
UNSEEDED = "unseeded"  # Stands for the seed that an import gets, which is always the same.
IN_FUNCTION = ""  # A path's start, for what came with the graph and ends with it.


class History:
    """In the program: how many computations have used each."""

    def __init__(self) -> None:
        self._uses, self._lock = collections.Counter[Key](), threading.Lock()

    def add(self, key: Key, count: int) -> int:
        with self._lock:
            self._uses[key] += count
            return self._uses[key]


class Rehearsals:
    """In the program, for all the runs of one graph. `undo` takes back their uses."""

    def __init__(self, history: History, seed: int, undo: contextlib.ExitStack) -> None:
        self._history, self._seed, self._undo = history, seed, undo
        self._turns: dict[Key, int] = {}
        self.plan: Plan = {}

    def _turn_of(self, key: Key) -> int:
        if key[0][0] == IN_FUNCTION:
            return 1
        if key not in self._turns:
            self._turns[key] = self._history.add(key, 1)
            self._undo.callback(self._history.add, key, -1)
        return self._turns[key]

    def accept(self, reports: list[list[Key]]) -> bool:
        """Whether the run counts, as none was made twice. There is a report for each bundle."""
        makers, counts = collections.Counter(itertools.chain(*reports)), True
        for bundle, keys in enumerate(reports):
            for key in keys:
                turn = 2 + self._seed if key[1] == UNSEEDED else self._turn_of(key)
                is_shared = makers[key] > 1 or turn > 1 or _has_own(key[0])
                if is_shared and key not in self.plan.get(bundle, ()):
                    self.plan.setdefault(bundle, {})[key] = turn << 32 | bundle
                    counts = False
        return counts


def _has_own(path: Path) -> bool:
    with contextlib.suppress(KeyError):
        return path[0] in sys.modules and is_own(generator_at(path))
    return False


def _unfrozen() -> dict[int, Any]:
    """A fork has frozen all that it didn't make. No bytecode runs while this holds other objects,
    as that would break the tuples that other threads are building.
    """
    kinds: list[type] = [random.Random, np.random.Generator, np.random.RandomState]
    for kind in kinds:
        kinds += kind.__subclasses__()
    values: list[Any] = []
    filling = map(values.extend, map(gc.get_objects, [None]))
    choosing = itertools.compress(values, map(set(kinds).__contains__, map(type, values)))
    found = list(itertools.chain(filling, choosing, map(list.clear, [values])))
    return {id(one): one for one in found if is_own(one)}


class Lasting:
    """In an interpreter, for one graph."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._is_importing = False
        self._first: list[Key] | None = None  # What a rehearsal has left.

    @contextlib.contextmanager
    def importing(self, imported: Imported) -> Iterator[None]:
        if self._is_importing:
            yield
            return
        self._is_importing, before = True, _unfrozen()
        try:
            yield
        finally:
            self._is_importing = False
            for number, one in _unfrozen().items():
                if number not in before:
                    imported[number] = one, state_of(one)

    def must_rehearse(self, bundle: int) -> bool:
        return bundle in self._plan and self._first is None

    def end_rehearsal(self, bundle: int, left: list[tuple[Key, Any]]) -> None:
        self._first = [key for key, _ in left]
        for key, one in left:
            if key in self._plan[bundle]:
                give_stream(one, self._plan[bundle][key])

    def report(self, left: Iterable[tuple[Key, Any]]) -> list[Key]:
        return [key for key, _ in left] if self._first is None else self._first

    @staticmethod
    def find(
        modules: Iterable[Any],
        functions: Mapping[int, Any],
        chance: Any,
        others: set[int],
    ) -> Iterator[tuple[Key, Any]]:
        """In a fork whose tasks have ended. It leaves out `others`, which are ids."""
        imported: Imported = chance.imported

        def in_question() -> set[int]:
            made = {k for k, one in _unfrozen().items() if _seed_of(one, chance) != UNSEEDED}
            drawn = {k for k, (one, start) in imported.items() if state_of(one) != start}
            return (made - imported.keys() | drawn) - others

        if not in_question():
            return
        gc.collect()
        wanted = in_question()
        roots: list[tuple[Any, Path]] = [(one, (one.__name__,)) for one in modules]
        for number, one in sorted(functions.items()):
            own = one, getattr(one, "__globals__", None)
            roots.append((own, (IN_FUNCTION, number)))
        found = generators_in(roots)
        while wanted and (item := next(found, None)):
            path, one = item
            if id(one) in wanted:
                wanted.remove(id(one))
                yield (path, _seed_of(one, chance)), one


def _seed_of(generator: Any, chance: Any) -> str:
    if isinstance(generator, random.Random):
        return chance.seeds.get(generator, UNSEEDED) if type(generator) is random.Random else ""
    state = getattr(generator._bit_generator._seed_seq, "state", {})
    is_given = type(state.get("entropy")) is not int or state["entropy"] not in chance.at_imports
    return repr(state) if is_given else UNSEEDED
