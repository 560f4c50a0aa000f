"""Lists a graph's tasks in order, in one form for all versions of Dask."""

import functools
import itertools
import operator
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import dask.array
import dask.core

from tarn._graphs.boxes import Read, joined
from tarn._graphs.interpreter import bundles

try:
    from dask import _task_spec as spec
except ImportError:
    spec = None
HAS_TASK_OBJECTS = hasattr(spec, "convert_legacy_graph") and hasattr(spec, "List")
PICKERS = operator.getitem, dask.array.chunk.getitem


@dataclass(slots=True)
class Task:
    key: Hashable
    runner: Any  # Is called with its inputs' values, by key.
    needs: Sequence[Hashable]
    function: Any = None
    arguments: Sequence[Any] = ()
    is_alias: bool = False
    inputs: dict[Hashable, int] = field(default_factory=dict)  # Positions in the list.

    @property
    def is_read(self) -> bool:
        return isinstance(self.function, Read)

    @property
    def is_light(self) -> bool:
        return len(self.needs) == 1 and any(self.function is one for one in PICKERS)


def name_of(key: Hashable) -> str:
    return str(key[0] if isinstance(key, tuple) and key else key)


def _rank_of(key: Hashable) -> tuple[str, str, str]:
    """A name's token may differ from run to run, so it counts last."""
    name = name_of(key)
    return dask.utils.key_split(name), str(key[1:] if isinstance(key, tuple) else ""), name


class Graph:
    def __init__(self, graph: Mapping[Hashable, Any]) -> None:
        self.nodes = spec.convert_legacy_graph(graph) if HAS_TASK_OBJECTS else graph

    def task(self, key: Hashable) -> Task:
        node = self.nodes[key]
        if HAS_TASK_OBJECTS:
            task = Task(key, node, list(node.dependencies), is_alias=isinstance(node, spec.Alias))
            if isinstance(node, spec.Task):
                task.function, task.arguments = node.func, node.args
        else:
            needs = list(dask.core.get_dependencies(self.nodes, task=node))
            task = Task(key, functools.partial(bundles.call, node), needs)
            task.is_alias = len(needs) == 1 and type(node) is type(needs[0]) and node in needs
            if dask.core.istask(node):
                task.function, task.arguments = node[0], node[1:]
        if len(task.needs) > 1:
            task.needs = sorted(task.needs, key=_rank_of)
        return task

    def in_order(self, keys: Sequence[Hashable]) -> Iterator[Task]:
        """Depth first, so that a value is used soon after it is made."""
        done, waiting = set[Hashable](), dict[Hashable, Task]()
        stack = list(reversed(keys))
        while stack:
            if (key := stack[-1]) in done:
                stack.pop()
            elif key in waiting:
                done.add(stack.pop())
                yield waiting.pop(key)
            else:
                waiting[key] = task = self.task(key)
                if not waiting.keys().isdisjoint(task.needs):
                    raise ValueError(f"the graph has a cycle through {key!r}")
                stack += reversed(task.needs)


def _key_in(argument: Any) -> Any:
    if not HAS_TASK_OBJECTS:
        return argument
    if isinstance(argument, spec.Alias):
        return next(iter(argument.dependencies))
    return argument.key if isinstance(argument, spec.TaskRef) else None


def _grid_of(task: Task) -> tuple[list[Any], Sequence[int]] | None:
    """The keys that a task of `rechunk` puts side by side, and how many lie along each axis."""
    name = getattr(task.function, "__name__", None)
    if name not in ("concatenate3", "concatenate_shaped"):
        return None
    if task.function is not getattr(dask.array.core, name, None):
        return None
    parts = task.arguments[0]
    if name == "concatenate3" and isinstance(parts, list):
        return list(dask.core.flatten(parts)), dask.array.core.shapelist(parts)
    if name == "concatenate_shaped" and isinstance(parts, spec.List):
        return list(map(_key_in, parts.args)), task.arguments[1]
    return None


def _as_one_read(task: Task, tasks: Sequence[Task]) -> Read | None:
    """Slicing or rechunking what is stored only reads another box."""
    if not task.inputs or not all(tasks[one].is_read for one in task.inputs.values()):
        return None
    reads = {key: tasks[one].function for key, one in task.inputs.items()}

    def read_of(key: Any) -> Read | None:
        return reads.get(key) if dask.core.ishashable(key) else None

    if task.is_light:
        whole = read_of(_key_in(task.arguments[0]))
        return whole and whole.narrowed(task.arguments[1])
    if grid := _grid_of(task):
        parts = [read for key in grid[0] if (read := read_of(key))]
        return joined(parts, grid[1]) if len(parts) == len(grid[0]) else None
    return None


def listed(graph: Graph, keys: Sequence[Hashable]) -> tuple[list[Task], list[int]]:
    """Each task comes after its inputs. Also gives the positions of the keys' own."""
    tasks, positions = list[Task](), dict[Hashable, int]()
    for task in graph.in_order(keys):
        task.inputs = {key: positions[key] for key in task.needs}
        if task.is_alias:
            positions[task.key] = positions[task.needs[0]]
            continue
        if read := _as_one_read(task, tasks):
            task = Task(task.key, None, (), read)
        positions[task.key] = len(tasks)
        tasks.append(task)
    return tasks, [positions[key] for key in keys]


def structure(tasks: Sequence[Task], wanted: Sequence[int]) -> list[Any]:
    """As `_native.cut_into_bundles` takes it."""
    layers, numbers, is_wanted = dict[str, int](), itertools.count(), set(wanted)
    described = []
    for position, task in enumerate(tasks):
        name = name_of(task.key)
        layer = name if isinstance(task.key, tuple) else dask.utils.key_split(name)
        is_repeatable = task.is_read or (task.function is None and not task.needs)
        described.append(
            (
                sorted(set(task.inputs.values())),
                layers.setdefault(layer, next(numbers)),
                is_repeatable and position not in is_wanted,
                task.is_read,
                task.is_light,
            )
        )
    return described
