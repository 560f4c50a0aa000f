"""Runs a bundle in this process.

Its code has a byte that is 0 if it is plain, its pickled tasks, and the number of any report to
keep. A plain bundle names only STATELESS libraries.
"""

import builtins
import collections
import contextlib
import copyreg
import pickle
import sys
import warnings
from collections.abc import Callable
from typing import Any

from . import world
from .chance import chance
from .channel import worker
from .evidence import Evidence, Plan
from .first_code import first_code
from .leftovers import leftovers
from .packages import kernels, packages
from .pickling import load, unpack

MOST_CACHED_BYTES = 64 << 20


class NotPlain(Exception):
    """A bundle that seemed so has an input with other code in it, or must wait for an import."""


class NeedsReports(Exception):
    """A task has drawn from a generator in another's result. Others may have too."""


def call(task: Any, values: dict[Any, Any]) -> Any:
    """Runs a task of the form that Dask had until 2024."""
    import dask.core

    return dask.core._execute_task(task, values)


def call_with_inputs(function: Callable[..., Any], values: dict[Any, Any]) -> Any:
    return function(*values.values())


def first(chunk: Any, *_: Any) -> Any:
    return chunk


def _unpickling(is_stateful: object) -> contextlib.AbstractContextManager[None]:
    return leftovers.loading("an object's unpickling") if is_stateful else contextlib.nullcontext()


def part(number: int) -> Any:
    """A large array that many bundles may use. Each gets its own copy."""
    memory = graph.arrays.get(number) or worker.take(-1 - number).tobytes()
    if sum(map(len, graph.arrays.values())) + len(memory) < MOST_CACHED_BYTES:
        graph.arrays[number] = memory
    return unpack(memoryview(bytearray(memory)))


def load_world() -> bool:
    """Gives whether it was not there yet."""
    if world.here.has_arrived:
        return False
    memory = memoryview(bytearray(worker.take(-1 - world.PART)))
    chance.seed("world")
    with _unpickling(True):
        world.here.arrive(unpack(memory))
    world.here.check()
    return True


class Category(type):
    """Stands for classes of warnings by their names, so that their modules need not be imported."""

    def __subclasscheck__(cls, kind: type) -> bool:
        return any((one.__module__, one.__name__) in vars(cls)["names"] for one in kind.__mro__)


def category_named(names: set[tuple[str, str]]) -> Any:
    if len(names) == 1 and min(names)[0] == "builtins" and hasattr(builtins, min(names)[1]):
        return getattr(builtins, min(names)[1])
    return Category("Named", (Warning,), {"names": names})


copyreg.pickle(Category, lambda kind: (category_named, (vars(kind)["names"],)))


class Graph:
    """What a graph's bundles have in common. A process serves one graph at most."""

    def __init__(self) -> None:
        self.arrays: dict[int, bytes] = {}
        self.settings: Any = None  # As in settings.py,
        self.generators: Any = None  # generators.py,
        self.modules: Any = None  # and modules.py.

    def begin(self, description: bytes, enter: Callable[..., None]) -> None:
        """`enter` is for the program's folders."""
        sys.path[:], installed, expected, folder, chance.graphs_seed, rest = pickle.loads(
            description
        )
        if (found := packages(installed)) != expected:
            raise ImportError(
                f"a node's Python differs from yours. It lacks {sorted(expected - found)}, and has "
                f"{sorted(found - expected)}. Use an environment that is on a shared file system, "
                f"and that the nodes may read (`tarn node --allow-read`)"
            )
        state, filters, wanted, folders = load(rest)
        enter(folder, *folders, installed)
        self.settings, self.generators, modules = state
        if (own := kernels()) != wanted:
            raise RuntimeError(
                f"a node's processor would round differently from yours. Start your program with "
                f"NPY_DISABLE_CPU_FEATURES='{' '.join(sorted(wanted[0] - own[0]))}', and with "
                f"{min(wanted[1], default='OPENBLAS_CORETYPE')} set to a processor that every node "
                f"can stand for, such as Haswell"
            )
        self.settings.apply()
        sys.meta_path.insert(0, modules)
        warnings.resetwarnings()
        vars(warnings)["filters"] += [
            (*one[:2], category_named(one[2]), *one[3:]) for one in filters
        ]
        self.modules = modules


graph = Graph()


class _Keeper(world.ResultCopier):
    def __init__(self, task: int) -> None:
        super().__init__()
        self._task, self.found = task, list[Any]()  # It fills while the value is pickled.

    def reduction_of(self, value: Any) -> Any:
        if graph.generators.is_own(value):
            place = graph.generators.place_of(value, self._task, len(self.found))
            self.found.append((place, value))
        return super().reduction_of(value)


def keep(task: int, value: object) -> None:
    """Keeps it with a list of the generators of random numbers in it."""
    keeper = _Keeper(task)
    worker.keep(task, (value, keeper.found), keeper)
    keeper.found.clear()


def run(code: bytes, running: list[Any], is_alone: bool) -> None:
    """`running` gets each task's key. A bundle `is_alone` in a process that ends with it."""
    try:
        _run(code, running, is_alone)
    finally:
        if is_alone:
            first_code.check()
        world.here.check()
        if graph.modules.lacks_world:
            raise NotPlain
        graph.modules.check()


def _run(code: bytes, running: list[Any], is_alone: bool) -> None:
    if is_alone:
        load_world()
    with _unpickling(is_alone):
        number, tasks, plan, generators = load(memoryview(code)[1:], world.here.objects)
    graph.generators.begin(world.here.generators + generators)
    chance.seed(number, is_plain=not is_alone)
    values, objects = dict[int, Any](), list[Any]()  # A task may leave a generator in the latter.
    uses = collections.Counter(one for *_, inputs, _ in tasks for one in inputs.values())
    evidence = Evidence(plan and Plan(*plan), graph.generators.report)
    if is_alone:
        first_code.watch()
    for task, is_kept, key, inputs, function in tasks:
        running.append(key)
        for one in inputs.values():
            if one not in values:
                if (memory := worker.take(one))[0] and not is_alone:
                    raise NotPlain
                with _unpickling(memory[0]):
                    values[one], found = unpack(memory, world.here.objects)
                objects += [values[one]] if memory[0] else []
                del memory
                graph.generators.receive(found)
        values[task] = evidence.run(task, function, inputs, values)
        if is_kept:
            keep(task, values[task])
        uses.subtract(inputs.values())
        for one in task, *inputs.values():
            if uses[one] == 0:
                values.pop(one, None)
    evidence.finish()
    report = graph.generators.report()
    if is_alone:
        running.clear()  # Nothing tells which task it was.
        leftovers.check(graph.generators.forget_made())
    if place := int.from_bytes(code[-8:]):
        keep(place, report)
    elif report:
        raise NeedsReports
