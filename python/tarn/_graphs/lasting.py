"""Deals with seeded generators of random numbers that a module makes by itself, and keeps.

Each bundle would make the same one anew. So each reports where it has left any. If two name one
place and seed, the graph runs again, and those bundles first give it a stream. They can do so if an
import or a cached function makes it. If a bundle then draws nothing from it, it may have copied it,
so the graph runs once more and that bundle leaves it alone.

This file travels with the tasks, as does all of Tarn's that it uses.
"""

import collections
import contextlib
import gc
import itertools
import random
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from tarn._graphs.generators import Path, generator_at, generators_in, give_stream, is_own, state_of

Key = tuple[Path, str]  # Its place, and its seed if that can be told.
Plan = dict[int, dict[Key, int]]  # For each bundle, the numbers of its streams.
Report = tuple[list[Key], list[Key]]  # Those that it has left, and its streams that it did not use.
Imported = dict[int, tuple[Any, bytes]]  # Those that imports have made, with their states, by id.
UNSEEDED = "unseeded"  # Stands for the seed that an import gets, which is always the same.


class Streams:
    """In the program, for all the runs of one graph."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._tried: set[tuple[int, Key]] = set()
        self.plan: Plan = {}

    def accept(self, reports: list[Report]) -> bool:
        """Whether the run counts. There is a report for each bundle."""
        makers, counts = collections.Counter(key for left, _ in reports for key in left), True
        for bundle, (left, unused) in enumerate(reports):
            for key in unused:
                del self.plan[bundle][key]
                counts = False
            for key in left:
                if makers[key] > 1 and (bundle, key) not in self._tried:
                    self._tried.add((bundle, key))
                    self.plan.setdefault(bundle, {})[key] = self._seed << 32 | bundle
                    counts = False
        return counts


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
        self._given: dict[Key, tuple[Any, bytes]] = {}  # In a fork, with their first states.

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

    def has_streams_for(self, bundle: int) -> bool:
        return bool(self._plan.get(bundle))

    def give_streams(self, bundle: int) -> None:
        for key, number in self._plan.get(bundle, {}).items():
            with contextlib.suppress(Exception):  # Only a task's own code may be able to make it.
                if is_own(one := generator_at(key[0], may_call=True)):
                    give_stream(one, number)
                    self._given[key] = one, state_of(one)

    def report(self, bundle: int, left: Iterable[Key]) -> Report:
        used = {key for key, (one, start) in self._given.items() if state_of(one) != start}
        return list(left), [key for key in self._plan.get(bundle, ()) if key not in used]

    @staticmethod
    def find(modules: Iterable[Any], chance: Any, others: set[int]) -> Iterator[Key]:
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
        found = generators_in((one, (one.__name__,)) for one in modules)
        while wanted and (item := next(found, None)):
            path, one = item
            if id(one) in wanted:
                wanted.remove(id(one))
                yield path, _seed_of(one, chance)


def _seed_of(generator: Any, chance: Any) -> str:
    if isinstance(generator, random.Random):
        return chance.seeds.get(generator, UNSEEDED) if type(generator) is random.Random else ""
    state = getattr(generator._bit_generator._seed_seq, "state", {})
    is_given = type(state.get("entropy")) is not int or state["entropy"] not in chance.at_imports
    return repr(state) if is_given else UNSEEDED
