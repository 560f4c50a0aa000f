"""Lets tasks draw from the program's own generators of random numbers, as its threads could.

Each bundle gets a copy of a generator, and reports its draws. They count only if each went on where
another left off, and the original then goes on from the last. So it is for one in a task's result.
Copies are never reseeded: nothing shows whether a task draws noise, or a constant that it keeps.

This file travels with the tasks, so it imports nothing of Tarn's.
"""

import collections
import contextlib
import pickle
import random
import threading
from collections.abc import Iterable
from typing import Any

import numpy as np

# Where a generator first was: in a task's result, at a position among the generators there, or in
# the PROGRAM, with a number.
Place = tuple[int, int]
PROGRAM = -1
# The copies that a bundle has drawn from, with their first and last states.
Report = list[tuple[Place, bytes, bytes]]
KINDS = (
    random.Random,
    np.random.Generator,
    np.random.RandomState,
    np.random.BitGenerator,
    np.random.SeedSequence,
)

SHARED = (
    "several tasks or threads drew from one generator of random numbers, and would have had the same "
    "numbers. Call default_rng() within the task, or make the numbers or a generator for each task "
    "in your program and pass them to the task"
)

_lock = threading.Lock()


def _global_generators() -> list[object]:
    """Each bundle has its own seeds for these."""
    return [getattr(draw, "__self__") for draw in (random.random, np.random.normal)]


def is_own(value: object) -> bool:
    return (
        issubclass(type(value), KINDS)
        and not isinstance(value, random.SystemRandom)
        and value not in _global_generators()
    )


def _core_of(generator: Any) -> Any:
    return generator.bit_generator if isinstance(generator, np.random.Generator) else generator


def state_of(generator: Any) -> bytes:
    if isinstance(generator, np.random.SeedSequence):
        return pickle.dumps(generator.state)
    return pickle.dumps(_core_of(generator).__getstate__())


def _set_state(generator: Any, state: bytes) -> None:
    if isinstance(generator, np.random.SeedSequence):
        np.random.SeedSequence.__init__(generator, **pickle.loads(state))
    else:
        _core_of(generator).__setstate__(pickle.loads(state))


def _moved(moves: list[tuple[Any, bytes, bytes]]) -> bool:
    """Gives each generator its second state, unless something has drawn from one since its first.
    One may lie within another.
    """
    with _lock:
        if is_unused := all(state_of(generator) == start for generator, start, _ in moves):
            for generator, _, end in moves:
                _set_state(generator, end)
        return is_unused


def _end_of(draws: list[tuple[bytes, bytes]]) -> bytes:
    """The last state of draws that follow one another."""
    starts, ends = {start for start, _ in draws}, {end for _, end in draws}
    if len(starts) != len(draws) or len(ends) != len(draws) or len(starts - ends) != 1:
        raise RuntimeError(SHARED)
    return min(ends - starts)


class Originals:
    """In the program, for one run of a graph."""

    def __init__(self) -> None:
        self.sent: dict[int, tuple[Any, bytes, int]] = {}  # With its state and number, by id.

    def number_of(self, value: object) -> int | None:
        """None for anything but a generator."""
        if not is_own(value):
            return None
        return self.sent.setdefault(id(value), (value, state_of(value), len(self.sent)))[2]

    def moves(self, reports: Iterable[Report]) -> list[tuple[Any, bytes, bytes]]:
        """Raises if any numbers were drawn twice."""
        draws = collections.defaultdict[Place, list[tuple[bytes, bytes]]](list)
        for report in reports:
            for place, start, end in report:
                draws[place].append((start, end))
        sent = list(self.sent.values())
        ends = {place: _end_of(steps) for place, steps in draws.items()}
        return [(*sent[number][:2], end) for (task, number), end in ends.items() if task == PROGRAM]

    def follow(self, report: Report) -> None:
        """In a fork of the program, which does as a bundle has done."""
        for generator, _, end in self.moves([report]):
            _set_state(generator, end)

    def accept(self, reports: Iterable[Report], undo: contextlib.ExitStack) -> None:
        """`undo` takes the draws back."""
        moves = self.moves(reports)
        if not _moved(moves):
            raise RuntimeError(SHARED)
        undo.callback(_moved, [(one, state_of(one), start) for one, start, _ in moves])


class Copies:
    """In an interpreter. Only its forks draw from the program's, each for one bundle."""

    def __init__(self) -> None:
        self._watched: dict[int, tuple[Place, Any, bytes]] = {}  # With their first states, by id.
        self._received: list[Any] = []

    is_own = staticmethod(is_own)

    def begin(self, given: Iterable[tuple[int, Any]]) -> None:
        """For a bundle that can reach these of the program's, which have these numbers."""
        self._watched, self._received = {}, []
        self.receive([((PROGRAM, number), one) for number, one in given])

    def place_of(self, generator: Any, task: int, position: int) -> Place:
        """Of one in a result that the bundle keeps."""
        new = (task, position), generator, state_of(generator)
        return self._watched.setdefault(id(generator), new)[0]

    def receive(self, found: list[tuple[Place, Any]]) -> None:
        for place, generator in found:
            self._watched[id(generator)] = place, generator, state_of(generator)
            self._received.append(generator)

    def forget_made(self) -> list[Any]:
        """Gives those that the bundle did not make."""
        self._watched = {}
        return self._received

    def report(self) -> Report:
        states = ((place, start, state_of(one)) for place, one, start in self._watched.values())
        return [(place, start, end) for place, start, end in states if end != start]
