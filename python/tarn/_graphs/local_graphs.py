"""Readies a graph for a scheduler in this process, which may have effects that can't be undone."""

import contextlib
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from tarn._graphs.boxes import PREFIX, Placement, Read, box_around, slices_of
from tarn._graphs.tasks import Graph, name_of
from tarn._staging import staged
from tarn._transactions import open_computation


@contextlib.contextmanager
def formulas_staged(graph: Any) -> Iterator[None]:
    """Computes the values that are not simply stored, at the instant of the chunks that are."""
    tasks: Mapping[Hashable, Any] = graph if isinstance(graph, Mapping) else graph.__dask_graph__()
    own = {key: tasks[key] for key in tasks if name_of(key).startswith(PREFIX)}
    reads: dict[int, list[Read]] = {}
    for task in map(Graph(own).task, own):
        if task.is_read:
            reads.setdefault(id(task.function.source), []).append(task.function)
    parts = {}
    for key, some in reads.items():
        if (source := some[0].source).expression.has_several_sources or not Placement.of(source):
            first, end = box_around(some)
            parts[key] = first, end, source[slices_of(first, tuple(map(int.__sub__, end, first)))]
    computation = open_computation()
    if not parts or computation is None or computation.saves:
        yield
        return
    with staged([part for *_, part in parts.values()]) as arrays:
        for *_, part in parts.values():
            if not part.size:
                part.read()  # It may stand for earlier reads.
        computation.reads.fix_instant()
        computation.staged = {key: (*parts[key][:2], one) for key, one in zip(parts, arrays)}
        try:
            yield
        finally:
            computation.staged = {}
