"""Has Dask's own schedulers read all of a graph's chunks at one instant."""

import contextlib
import contextvars
import functools
import sys
from collections.abc import Callable
from typing import Any

from tarn._transactions import as_task, at_one_instant, begin_output, open_computation


def wrap_local_schedulers() -> None:
    """Graphs that read nothing of the cluster's run as before."""
    if "dask.threaded" in sys.modules:
        _wrap()


@functools.cache
def _wrap() -> None:
    import dask.local
    import dask.threaded

    get_async = dask.local.get_async

    @functools.wraps(get_async)
    def wrapper(
        submit: Callable[..., Any], count: int, graph: Any, /, *arguments: Any, **options: Any
    ) -> Any:
        def submit_task(*task: Any) -> Any:
            with as_task():
                context = contextvars.copy_context()
            return submit(context.run, *task)

        def work() -> Any:
            if "dumps" in options:  # Its tasks go to other processes.
                return get_async(submit, count, graph, *arguments, **options)
            graphs = sys.modules.get("tarn._graphs")
            with graphs.formulas_staged(graph) if graphs else contextlib.nullcontext():
                if is_outermost:
                    begin_output()
                return get_async(submit_task, count, graph, *arguments, **options)

        is_outermost = open_computation() is None
        return at_one_instant(work, may_repeat="dumps" not in options)

    for module in dask.local, dask.threaded:
        setattr(module, "get_async", wrapper)
