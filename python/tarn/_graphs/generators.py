"""Lets tasks draw from the program's own generators of random numbers, as its threads could.

Each bundle gets a copy of a generator, and reports if it has drawn from it. If one bundle has, the
original goes on where that left off. If several have, they drew the same numbers. The graph then
runs again, with a stream for each bundle. So it does for a generator in a task's result.

This file travels with the tasks, so it imports nothing of Tarn's.
"""

import collections
import contextlib
import functools
import gc
import importlib
import pickle
import random
import threading
import types
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import cloudpickle
import numpy as np

Path = tuple[Any, ...]  # An installed module's name, and keys of `_parts_of`.
Sent = tuple[int, bytes, int | None, Path | None]  # A number, a pickle, its streams' seed, a home.
# Where a generator first was: in a task's result, at a position among the generators there, or in
# the PROGRAM, with a number.
Place = tuple[int, int]
PROGRAM = -1
KEYWORDS = "\0"  # In a cache's key, the keywords and their values follow this.
# Those that a bundle has drawn from: the program's, with their last states, and all, with their first.
Report = tuple[dict[int, bytes], list[tuple[Place, bytes]]]
KINDS = (
    random.Random,
    np.random.Generator,
    np.random.RandomState,
    np.random.BitGenerator,
    np.random.SeedSequence,
)

PLAIN = {str, bytes, int, float, bool, type(None), types.ModuleType}
# The attributes in which these keep values.
HOLDERS: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__defaults__", "__kwdefaults__", "__closure__"),
    types.CellType: ("cell_contents",),
    types.MethodType: ("__self__",),
    types.BuiltinMethodType: ("__self__",),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    functools.partial: ("func", "args", "keywords"),
}

_lock = threading.Lock()


def global_generators() -> list[object]:
    """Each bundle has its own seeds for these."""
    return [getattr(draw, "__self__") for draw in (random.random, np.random.normal)]


def is_own(value: object) -> bool:
    return (
        issubclass(type(value), KINDS)
        and not isinstance(value, random.SystemRandom)
        and value not in global_generators()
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


def give_stream(generator: Any, number: int) -> None:
    _seed(generator, number, _seed_from(generator))


def _is_plain(key: Any) -> bool:
    if type(key) is tuple:
        return all(map(_is_plain, key))
    return type(key) in (str, int, float, bool, type(None))


def _results_in(cached: Any) -> dict[Any, Any]:
    """By their arguments. Only the garbage collector is shown them."""
    held = gc.get_referents(cached)
    if cached.cache_info().maxsize is None:
        pairs = [pair for one in held if type(one) is dict for pair in list(one.items())]
    else:
        pairs = [pair for pair in zip(held, held[1:]) if not issubclass(type(pair[1]), type)]
    results = {}
    for key, result in pairs:
        if type(key) is tuple:  # A bare object comes before any keywords.
            key = tuple(KEYWORDS if type(one) is object else one for one in key)
        if _is_plain(key):
            results[key] = result
    return results


def _parts_of(value: Any) -> Mapping[Any, Any]:
    """It runs none of a library's own code."""
    kind = type(value)
    if kind is functools._lru_cache_wrapper:
        return dict(vars(value)) | _results_in(value)
    if issubclass(kind, dict):
        return {key: one for key, one in list(dict.items(value)) if _is_plain(key)}
    if issubclass(kind, list | tuple):
        return dict(
            enumerate(list.copy(value) if issubclass(kind, list) else tuple.__iter__(value))
        )
    if issubclass(kind, type):
        return dict(type.__getattribute__(value, "__dict__"))
    slots = [
        name
        for base in kind.__mro__
        if "__slots__" in vars(base)
        for name, one in vars(base).items()
        if type(one) is types.MemberDescriptorType
    ]
    parts = {}
    for name in HOLDERS.get(kind) or ("__dict__", *slots):
        with contextlib.suppress(Exception):
            parts[name] = object.__getattribute__(value, name)
    return parts


def paths_to_generators(modules: Iterable[types.ModuleType]) -> Iterator[Path]:
    return (path for path, _ in generators_in((one, (one.__name__,)) for one in modules))


def generators_in(roots: Iterable[tuple[Any, Path]]) -> Iterator[tuple[Path, Any]]:
    """With the shortest path to each."""
    queue = collections.deque(roots)
    seen: dict[int, object] = {}
    while queue:
        value, path = queue.popleft()
        if is_own(value):
            yield path, value
        for key, part in () if issubclass(type(value), KINDS) else _parts_of(value).items():
            if type(part) not in PLAIN and id(part) not in seen:
                seen[id(part)] = part
                queue.append((part, (*path, key)))


def generator_at(path: Path, may_call: bool = False) -> Any:
    value: Any = importlib.import_module(path[0])
    for key in path[1:]:
        if may_call and type(value) is functools._lru_cache_wrapper and key not in _parts_of(value):
            words = key if type(key) is tuple else (key,)
            at = words.index(KEYWORDS) if KEYWORDS in words else len(words)
            value(*words[:at], **dict(zip(words[at + 1 :: 2], words[at + 2 :: 2])))
        value = _parts_of(value)[key]
    return value


class Originals:
    """In the program, for all the runs of one graph. `undo` takes back what they drew."""

    def __init__(self, homes: Iterable[Path], undo: contextlib.ExitStack) -> None:
        self._homes: dict[int, tuple[Any, Path]] = {}
        for path in homes:
            with contextlib.suppress(KeyError):
                value = generator_at(path)
                self._homes[id(value)] = value, path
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
            number, (_, home) = len(self.sent), self._homes.get(id(value), (None, None))
            state, text = state_of(value), cloudpickle.dumps(value)
            self.sent[id(value)] = value, state, (number, text, self._seeds.get(number), home)
        return self.sent[id(value)][2]

    def begin_run(self) -> "Copies":
        self.sent = {}
        installed = [sent for value, _ in self._homes.values() if (sent := self.send(value))]
        return Copies(installed, self._shared_results | {(PROGRAM, one) for one in self._seeds})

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

    def __init__(self, installed: list[Sent], shared_results: set[Place]) -> None:
        self._installed, self._shared_results = installed, shared_results
        self._known: dict[int, tuple[Any, Sent]] = {}
        self._bundle: int | None = None
        self._starts: dict[int, bytes] = {}
        self._as_sent: dict[int, bytes] = {}  # The states of those that need no readying.
        self._numbers: dict[int, int] = {}  # By id.
        self._in_results: dict[int, tuple[Place, Any, bytes]] = {}  # The bundle's, likewise.

    def copy_of(self, sent: Sent) -> Any:
        number, text, seed, home = sent
        if number not in self._known:
            generator = pickle.loads(text)
            if home:
                with contextlib.suppress(Exception):  # No task may need that module.
                    if type(_core_of(own := generator_at(home))) is type(_core_of(generator)):
                        generator = own
            elif seed is None:
                self._as_sent[number] = state_of(generator)
            self._known[number], self._numbers[id(generator)] = (generator, sent), number
        self._ready(number)
        return self._known[number][0]

    def begin(self, bundle: int, numbers: Iterable[int]) -> None:
        """In the fork. The bundle's code refers to these."""
        for sent in self._installed:  # What their imports draw doesn't count.
            self.copy_of(sent)
        self._bundle = bundle
        for number in *numbers, *self._known:
            self._ready(number)

    def _ready(self, number: int) -> None:
        if self._bundle is None or number in self._starts:
            return
        generator, (_, text, seed, _) = self._known[number]
        if seed is not None:
            _seed(generator, self._bundle, seed)
        elif number not in self._as_sent:
            _set_state(generator, state_of(pickle.loads(text)))
        self._starts[number] = self._as_sent.get(number) or state_of(generator)

    is_own = staticmethod(is_own)

    def begin_results(self) -> None:
        self._in_results = {}

    def place_of(self, generator: Any, task: int, position: int) -> Place:
        """Of one in a result that the bundle keeps."""
        if id(generator) in self._numbers:
            return PROGRAM, self._numbers[id(generator)]
        new = (task, position), generator, state_of(generator)
        return self._in_results.setdefault(id(generator), new)[0]

    def receive(self, bundle: int, task: int, found: list[tuple[Place, Any]]) -> None:
        """Readies those in another bundle's result."""
        for place, generator in found:
            if place in self._shared_results:
                give_stream(generator, bundle | (task + 1) << 32)
            self._in_results[id(generator)] = place, generator, state_of(generator)

    def ids(self) -> set[int]:
        return self._numbers.keys() | self._in_results.keys()

    def report(self) -> Report:
        ends = {number: state_of(self._known[number][0]) for number in self._starts}
        drawn = {number: end for number, end in ends.items() if end != self._starts[number]}
        starts = [((PROGRAM, number), self._starts[number]) for number in drawn]
        others = self._in_results.values()
        return drawn, starts + [(at, start) for at, one, start in others if state_of(one) != start]
