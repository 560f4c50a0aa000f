"""Lets tasks draw from the program's own generators of random numbers, as its threads could.

Each bundle gets a copy of a generator, and reports if it has drawn from it. If one bundle has, the
original goes on where that left off. If several have, they drew the same numbers. The graph then
runs again, with a stream for each bundle. So it does for a generator in a task's result.
A bundle that has drawn from a stream may leave no trace of that, as later tasks would have seen it.

This file travels with the tasks, so it imports nothing of Tarn's.
"""

import collections
import contextlib
import functools
import io
import pickle
import random
import threading
import zlib
from collections.abc import Callable, Iterable
from typing import Any

import cloudpickle
import numpy as np

Sent = tuple[int, bytes, int | None]  # A number, a pickle, and its streams' seed.
# Where a generator first was: in a task's result, at a position among the generators there, or in
# the PROGRAM, with a number.
Place = tuple[int, int]
PROGRAM = -1
# Those that a bundle has drawn from: the program's, with their last states, and all, with their first.
Report = tuple[dict[int, bytes], list[tuple[Place, bytes]]]
KINDS = (
    random.Random,
    np.random.Generator,
    np.random.RandomState,
    np.random.BitGenerator,
    np.random.SeedSequence,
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


def _moved(generator: Any, start: bytes, end: bytes) -> bool:
    """Gives it the state `end`, unless something has drawn from it since `start`."""
    with _lock:
        if is_unused := state_of(generator) == start:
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
        _set_state(generator, state_of(type(generator)(seed)))
    else:
        generator.__init__(type(generator._bit_generator)(seed))


class _Describer(cloudpickle.CloudPickler):  # type: ignore[misc]
    def persistent_id(self, one: Any) -> Any:
        if type(one) is np.ndarray and not one.dtype.hasobject:
            return f"{id(one)} {zlib.crc32(np.ravel(one, 'K').view('u1').data)}"
        if type(one) is functools._lru_cache_wrapper:
            return one.cache_info().currsize, one.__wrapped__
        # Merely to read from the first two libraries' objects fills their caches.
        is_opaque = str(type(one).__module__).startswith(("xarray.", "pandas.", "_thread"))
        return id(one) if is_opaque or issubclass(type(one), KINDS) else None


def _contents_of(value: object) -> bytes | None:
    """They differ once a task has changed it, or anything that it holds but a generator."""
    with contextlib.suppress(Exception):
        _Describer(file := io.BytesIO()).dump(value)
        return file.getvalue()
    return None


class Originals:
    """In the program, for all the runs of one graph. `undo` takes back what they drew."""

    def __init__(self, undo: contextlib.ExitStack) -> None:
        self._undo = undo
        self._seeds: dict[int, int] = {}
        self._shared_results: set[Place] = set()
        self.are_results_drawn_from = False
        self.sent: dict[int, tuple[Any, bytes, Sent]] = {}  # In this run, with its state, by id.

    def send(self, value: object) -> Sent | None:
        """None for anything but a generator."""
        if not is_own(value):
            return None
        if id(value) not in self.sent:
            number = len(self.sent)
            state, text = state_of(value), cloudpickle.dumps(value)
            self.sent[id(value)] = value, state, (number, text, self._seeds.get(number))
        return self.sent[id(value)][2]

    def begin_run(self) -> "Copies":
        self.sent = {}
        return Copies(self._shared_results | {(PROGRAM, one) for one in self._seeds})

    def accept(self, reports: Iterable[Report]) -> bool:
        """Whether the run counts, as no numbers were drawn twice."""
        ends = collections.defaultdict[int, list[bytes]](list)
        draws = collections.Counter[tuple[Place, bytes]]()
        for report, places in reports:
            draws.update(places)
            for number in report.keys() - self._seeds.keys():
                ends[number].append(report[number])
        repeated = {place for (place, _), count in draws.items() if count > 1}
        if new := {place for place in repeated if place[0] != PROGRAM} - self._shared_results:
            self._shared_results |= new
            return False
        for number in {number for task, number in repeated if task == PROGRAM} - self._seeds.keys():
            ends[number] = []
        sent = list(self.sent.values())
        with contextlib.ExitStack() as moves:
            shared = []
            for number, states in sorted(ends.items()):
                generator, start, _ = sent[number]
                if len(states) == 1 and _moved(generator, start, states[0]):
                    moves.callback(_moved, generator, state_of(generator), start)
                else:
                    shared.append((number, generator))
            if not shared:
                self._undo.push(moves.pop_all())
        with _lock:
            for number, generator in shared:
                start = state_of(generator)
                self._seeds[number] = _seed_from(generator)
                self._undo.callback(_moved, generator, state_of(generator), start)
        return not shared


class Copies:
    """In an interpreter. Only its forks draw from the program's, each for one bundle."""

    def __init__(self, shared_results: set[Place]) -> None:
        self._shared_results = shared_results
        self._known: dict[int, tuple[Any, Sent]] = {}
        self._code: object = None  # The bundle's, until it is watched.
        self._starts: dict[int, bytes] = {}
        self._numbers: dict[int, int] = {}  # By id.
        self._in_results: dict[int, tuple[Place, Any, bytes]] = {}  # The bundle's, likewise.
        self._received: list[Any] = []
        self._streams: list[tuple[Any, bytes]] = []  # With their first states.
        self._watched: list[tuple[object, bytes | None]] = []  # With their first contents.

    def copy_of(self, sent: Sent) -> Any:
        number, text, _ = sent
        if number not in self._known:
            generator = pickle.loads(text)
            self._known[number], self._numbers[id(generator)] = (generator, sent), number
        return self._known[number][0]

    def begin(self, bundle: int, numbers: Iterable[int], code: object) -> None:
        """In the fork. The bundle's code refers to these."""
        for number in numbers:
            generator, (*_, seed) = self._known[number]
            if seed is not None:
                self._give_stream(generator, bundle, seed)
            self._starts[number] = state_of(generator)
        self._code = code
        self._watch_if_needed()

    def _give_stream(self, generator: Any, number: int, seed: int) -> None:
        _seed(generator, number, seed)
        self._streams.append((generator, state_of(generator)))

    @property
    def has_streams(self) -> bool:
        return bool(self._streams)

    def _watch_if_needed(self) -> None:
        if self._streams and self._code is not None:
            self._watched.append((self._code, _contents_of(self._code)))
            self._code = None

    is_own = staticmethod(is_own)

    def begin_results(self) -> None:
        """The next bundle in this process must not have them."""
        self._in_results, self._received, self._streams, self._watched = {}, [], [], []

    def place_of(self, generator: Any, task: int, position: int) -> Place:
        """Of one in a result that the bundle keeps."""
        if id(generator) in self._numbers:
            return PROGRAM, self._numbers[id(generator)]
        new = (task, position), generator, state_of(generator)
        return self._in_results.setdefault(id(generator), new)[0]

    def receive(self, bundle: int, task: int, found: list[tuple[Place, Any]], value: Any) -> None:
        """Readies those in another bundle's result."""
        for place, generator in found:
            if place in self._shared_results:
                self._give_stream(generator, bundle | (task + 1) << 32, _seed_from(generator))
            self._in_results[id(generator)] = place, generator, state_of(generator)
            self._received.append(generator)
        if any(place in self._shared_results for place, _ in found):
            self._watched.append((value, _contents_of(value)))
            self._watch_if_needed()

    def forget_made(self) -> list[Any]:
        """Gives those that the bundle did not make."""
        self._in_results = {}
        return self._received + [generator for generator, _ in self._known.values()]

    def report(self, changed_module: Callable[[], str | None]) -> Report:
        """That tells of the installed packages."""
        if any(state_of(one) != start for one, start in self._streams):
            module = changed_module()
            if module or any(not old or _contents_of(one) != old for one, old in self._watched):
                what = f"what {module} holds" if module else "a global, a cache or an argument"
                raise RuntimeError(
                    f"tasks share a generator of random numbers, and one has also changed {what}, "
                    f"which the others can't see. Draw what they all need in your program, or give "
                    f"each task a generator of its own"
                )
        ends = {number: state_of(self._known[number][0]) for number in self._starts}
        drawn = {number: end for number, end in ends.items() if end != self._starts[number]}
        starts = [((PROGRAM, number), self._starts[number]) for number in drawn]
        others = self._in_results.values()
        return drawn, starts + [(at, start) for at, one, start in others if state_of(one) != start]
