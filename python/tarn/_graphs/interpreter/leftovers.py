"""Refuses a bundle whose generators of random numbers would have served later tasks too.

Each bundle would begin such a generator anew, and draw the same numbers. To reseed it would be as
wrong where those numbers are a model's fixed weights.
"""

import contextlib
import gc
import itertools
import pickle
import random
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from .chance import chance, dasks_generators, sympys_generators


def _unfrozen() -> dict[int, Any]:
    """A fork has frozen all that it didn't make. No bytecode runs while this holds other objects,
    as that would break the tuples that other threads are building.
    """
    kinds: list[type] = [random.Random]
    if numpys := sys.modules.get("numpy.random.bit_generator"):
        kinds += numpys.BitGenerator, numpys.SeedSequence
    for kind in kinds:
        kinds += kind.__subclasses__()
    values: list[Any] = []
    filling = map(values.extend, map(gc.get_objects, [None]))
    choosing = itertools.compress(values, map(set(kinds).__contains__, map(type, values)))
    found = list(itertools.chain(filling, choosing, map(list.clear, [values])))
    return {id(one): one for one in found if not isinstance(one, random.SystemRandom | None)}


def _state_of(generator: Any) -> bytes:
    with contextlib.suppress(Exception):  # A class of the user's may have none.
        is_pythons = isinstance(generator, random.Random)
        return pickle.dumps(generator.getstate() if is_pythons else generator.state)
    return b""


def _ids_within(generators: Iterable[Any]) -> set[int]:
    cores = [getattr(one, "_bit_generator", one) for one in generators]
    return {id(part) for one in cores for part in (one, getattr(one, "_seed_seq", one))}


class Leftovers:
    def __init__(self) -> None:
        self._loaded: dict[int, tuple[Any, bytes, str]] = {}  # By id, with a state and a maker.
        self._is_loading = False

    def _undrawn(self) -> set[int]:
        return {k for k, (one, state, _) in self._loaded.items() if _state_of(one) == state}

    @contextlib.contextmanager
    def loading(self, maker: str) -> Iterator[None]:
        """An import or an unpickling may make generators, and draw from them."""
        if self._is_loading:
            yield
            return
        self._is_loading, before, undrawn = True, _unfrozen(), self._undrawn()
        try:
            yield
        finally:
            self._is_loading = False
            noted = [(self._loaded[k][0], self._loaded[k][2]) for k in undrawn]
            noted += [(one, maker) for k, one in _unfrozen().items() if k not in before]
            self._loaded |= {id(one): (one, _state_of(one), name) for one, name in noted}

    def check(self, allowed: list[Any]) -> None:
        """In a fork whose tasks have ended. Their results must be gone."""
        dasks_generators().clear()
        draws = random.random, sys.modules["numpy.random"].normal
        others = _ids_within(
            [
                *allowed,
                *chance.for_names,
                *sympys_generators(),
                *(getattr(one, "__self__") for one in draws),
            ]
        )
        for k in self._loaded.keys() - self._undrawn() - others:
            raise RuntimeError(
                f"a task drew from a generator of random numbers that {self._loaded[k][2]} made, so "
                f"other tasks would draw the same. Call default_rng() within the task, or make the "
                f"generator or its numbers in your program and pass them to the task"
            )
        others |= self._loaded.keys()
        if _unfrozen().keys() <= others:
            return
        gc.collect()
        if _unfrozen().keys() - others:
            raise RuntimeError(
                "a task left a generator of random numbers in a global, a cache or an object that it "
                "was given, and other tasks would make it anew. Keep it in the task's own variables, "
                "or make the generator or its numbers in your program and pass them to the task"
            )


leftovers = Leftovers()
