"""Has Dask compute on the cluster whatever reads the cluster's arrays."""

import contextlib
import functools
import threading
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import dask.array
import dask.core
from dask.delayed import Delayed
from dask.highlevelgraph import MaterializedLayer

from tarn._graphs.boxes import PREFIX
from tarn._graphs.bundling import StoresInProgram
from tarn._graphs.running import run
from tarn._graphs.tasks import Graph, Task, listed, name_of
from tarn._local_schedulers import wrap_local_schedulers
from tarn._transactions import at_one_instant


def _has_task_named(prefix: str, graph: Mapping[Hashable, Any]) -> bool:
    if not hasattr(graph, "layers"):
        return any(name_of(key).startswith(prefix) for key in graph)
    return any(str(name).startswith(prefix) for name in graph.layers) or any(
        isinstance(layer, MaterializedLayer) and _has_task_named(prefix, layer)
        for layer in graph.layers.values()
    )


def reads_cluster(graph: Mapping[Hashable, Any]) -> bool:
    return _has_task_named(PREFIX, graph)


def _tasks_in(graph: Any) -> Mapping[Hashable, Any]:
    return graph if isinstance(graph, Mapping) else graph.__dask_graph__()


def scheduler(graph: Any, keys: Any, **options: Any) -> Any:
    """A scheduler for Dask, which computes any graph on the cluster, from one snapshot."""
    given = dask.utils.ensure_dict(_tasks_in(graph))
    # A store's targets are in this process, or are files. Fusion may have renamed its tasks.
    if not any("store-map" in name_of(key) for key in given):
        with contextlib.suppress(StoresInProgram):
            return _on_cluster(given, keys)
    return dask.threaded.get(given, keys, **options)


def _on_cluster(given: Mapping[Hashable, Any], keys: Any) -> Any:
    nodes = Graph(given)
    flat = list(dask.core.flatten([keys]))
    # These only put a result's chunks together, which is for the process that will hold it.
    own: dict[Hashable, Task] = {
        key: nodes.task(key) for key in flat if name_of(key).startswith("finalize-")
    }
    needed = [need for key in flat for need in (own[key].needs if key in own else [key])]
    values = dict(zip(needed, at_one_instant(functools.partial(run, *listed(nodes, needed)))))
    for key in own:
        values[key] = own[key].runner(values)

    def nested(key: Any) -> Any:
        return tuple(map(nested, key)) if isinstance(key, list) else values[key]

    return nested(keys)


def _choosing(usual: Callable[..., Any]) -> Callable[..., Any]:
    def choose(graph: Any, keys: Any, **options: Any) -> Any:
        tasks = _tasks_in(graph)
        if reads_cluster(tasks):
            return scheduler(tasks, keys, **options)
        return usual(tasks, keys, **options)

    return choose


def _keeping_reads_apart(optimize: Callable[..., Any]) -> Callable[..., Any]:
    """Bundles do the work of Dask's fusion of chains, which would hide the reads."""
    turn = threading.RLock()  # Dask has one configuration for all threads.

    @functools.wraps(optimize)
    def wrapper(graph: Any, keys: Any, **options: Any) -> Any:
        if not reads_cluster(graph):
            return optimize(graph, keys, **options)
        with turn, dask.config.set({"optimization.fuse.active": False}):
            return optimize(graph, keys, **options)

    return wrapper


def wrap_dask() -> None:
    """Graphs that read nothing of the cluster's run as before."""
    wrap_local_schedulers()
    usual = dask.array.Array.__dask_scheduler__
    choose = staticmethod(_choosing(usual))
    # Dask computes collections together only if they have the same scheduler.
    for kind in dask.array.Array, Delayed:
        if kind.__dask_scheduler__ is usual:
            kind.__dask_scheduler__ = choose
    method = vars(dask.array.Array)["__dask_optimize__"]
    method._default = _keeping_reads_apart(method._default)
