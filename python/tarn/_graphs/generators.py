"""Lets tasks draw from the program's own generators of random numbers, as its threads could.

Each bundle gets a copy of a generator, and reports if it has drawn from it. If one bundle has, the
original goes on where that left off. If several have, they drew the same numbers. The graph then
runs again, with a stream for each bundle. So it does for a generator in a task's result.

This file travels with the tasks, so it imports nothing of Tarn's.
"""

import collections
import contextlib
import importlib
import pickle
import random
import threading
import types
from collections.abc import Iterable
from typing import Any

import cloudpickle
import numpy as np

# A generator's number, its pickle, the seed of its streams, and the installed module and the name
# that hold it.
Sent = tuple[int, bytes, int | None, tuple[str, str] | None]
Place = tuple[int, int]  # A task, and a position among the generators in its result.
# Those that a bundle has drawn from: the program's, with their states, and those in results.
Report = tuple[dict[int, bytes], list[Place]]
KINDS = (
    random.Random,
    np.random.Generator,
    np.random.RandomState,
    np.random.BitGenerator,
    np.random.SeedSequence,
)

_lock = threading.Lock()


def global_generators() -> list[object]:
    """Each bundle has its own seeds for these."""
    return [getattr(draw, "__self__") for draw in (random.random, np.random.normal)]


def _is_own(value: object) -> bool:
    return (
        issubclass(type(value), KINDS)
        and not isinstance(value, random.SystemRandom)
        and value not in global_generators()
    )


def _core_of(generator: Any) -> Any:
    return generator.bit_generator if isinstance(generator, np.random.Generator) else generator


def _state_of(generator: Any) -> bytes:
    if isinstance(generator, np.random.SeedSequence):
        return pickle.dumps(generator.state)
    return pickle.dumps(_core_of(generator).__getstate__())


def _set_state(generator: Any, state: bytes) -> None:
    if isinstance(generator, np.random.SeedSequence):
        np.random.SeedSequence.__init__(generator, **pickle.loads(state))
    else:
        _core_of(generator).__setstate__(pickle.loads(state))


def _moved(generator: Any, start: bytes, end: bytes) -> bool:
    """Gives it the state `end`, unless something has drawn from it since `start`."""
    with _lock:
        if is_unused := _state_of(generator) == start:
            _set_state(generator, end)
        return is_unused


def _seed_from(generator: Any) -> int:
    if isinstance(generator, np.random.SeedSequence):
        generator = np.random.default_rng(*generator.spawn(1))
    elif isinstance(generator, np.random.BitGenerator):
        generator = np.random.Generator(generator)
    return int(generator.random() * 2**53)


def _seed(generator: Any, bundle: int, seed: int) -> None:
    seed |= bundle << 53
    if isinstance(generator, random.Random):
        generator.seed(seed)
    elif isinstance(generator, np.random.BitGenerator | np.random.SeedSequence):
        _set_state(generator, _state_of(type(generator)(seed)))
    else:
        generator.__init__(type(generator._bit_generator)(seed))


class Originals:
    """In the program, for all the runs of one graph. `undo` takes back what they drew."""

    def __init__(self, installed: Iterable[types.ModuleType], undo: contextlib.ExitStack) -> None:
        self._homes = {
            id(value): (value, (module.__name__, name))
            for module in installed
            for name, value in list(vars(module).items())
            if _is_own(value)
        }
        self._undo = undo
        self._seeds: dict[int, int] = {}
        self._shared_results: set[Place] = set()
        self.are_results_drawn_from = False
        self.sent: dict[int, tuple[Any, bytes, Sent]] = {}  # In this run, with its state, by id.

    def send(self, value: object) -> Sent | None:
        """None for anything but a generator."""
        if not _is_own(value):
            return None
        if id(value) not in self.sent:
            number, (_, home) = len(self.sent), self._homes.get(id(value), (None, None))
            state, text = _state_of(value), cloudpickle.dumps(value)
            self.sent[id(value)] = value, state, (number, text, self._seeds.get(number), home)
        return self.sent[id(value)][2]

    def begin_run(self) -> "Copies":
        self.sent = {}
        installed = [sent for value, _ in self._homes.values() if (sent := self.send(value))]
        return Copies(installed, self._shared_results)

    def accept(self, reports: Iterable[Report]) -> bool:
        """Whether the run counts, as no numbers were drawn twice."""
        ends = collections.defaultdict[int, list[bytes]](list)
        draws = collections.Counter[Place]()
        for report, places in reports:
            draws.update(places)
            for number in report.keys() - self._seeds.keys():
                ends[number].append(report[number])
        if new := {place for place, count in draws.items() if count > 1} - self._shared_results:
            self._shared_results |= new
            return False
        sent = list(self.sent.values())
        with contextlib.ExitStack() as moves:
            shared = []
            for number, states in sorted(ends.items()):
                generator, start, _ = sent[number]
                if len(states) == 1 and _moved(generator, start, states[0]):
                    moves.callback(_moved, generator, _state_of(generator), start)
                else:
                    shared.append((number, generator))
            if not shared:
                self._undo.push(moves.pop_all())
        with _lock:
            for number, generator in shared:
                start = _state_of(generator)
                self._seeds[number] = _seed_from(generator)
                self._undo.callback(_moved, generator, _state_of(generator), start)
        return not shared


class Copies:
    """In an interpreter. Only its forks draw from the program's, each for one bundle."""

    def __init__(self, installed: list[Sent], shared_results: set[Place]) -> None:
        self._installed, self._shared_results = installed, shared_results
        self._known: dict[int, tuple[Any, Sent]] = {}
        self._bundle: int | None = None
        self._starts: dict[int, bytes] = {}

    def copy_of(self, sent: Sent) -> Any:
        number, text, _, home = sent
        if number not in self._known:
            generator = pickle.loads(text)
            if home:
                with contextlib.suppress(Exception):  # No task may need that module.
                    own = getattr(importlib.import_module(home[0]), home[1])
                    if type(_core_of(own)) is type(_core_of(generator)):
                        generator = own
            self._known[number] = generator, sent
        self._ready(number)
        return self._known[number][0]

    def begin(self, bundle: int, numbers: Iterable[int]) -> None:
        """In the fork. The bundle's code refers to these."""
        for sent in self._installed:  # What their imports draw doesn't count.
            self.copy_of(sent)
        self._bundle = bundle
        for number in *numbers, *(sent[0] for sent in self._installed):
            self._ready(number)

    def _ready(self, number: int) -> None:
        if self._bundle is None or number in self._starts:
            return
        generator, (_, text, seed, _) = self._known[number]
        if seed is None:
            _set_state(generator, _state_of(pickle.loads(text)))
        else:
            _seed(generator, self._bundle, seed)
        self._starts[number] = _state_of(generator)

    is_own = staticmethod(_is_own)

    def in_result(self, bundle: int, task: int, found: list[Any]) -> list[tuple[Place, Any, bytes]]:
        """Readies those in a value that passes between bundles, and gives their states."""
        for k, generator in enumerate(found):
            if (task, k) in self._shared_results:
                _seed(generator, bundle, _seed_from(generator))
        return [((task, k), one, _state_of(one)) for k, one in enumerate(found)]

    def report(self, in_results: Iterable[tuple[Place, Any, bytes]]) -> Report:
        ends = {number: _state_of(self._known[number][0]) for number in self._starts}
        drawn = {number: end for number, end in ends.items() if end != self._starts[number]}
        return drawn, [place for place, one, start in in_results if _state_of(one) != start]
