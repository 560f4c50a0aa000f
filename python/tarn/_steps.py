"""Saves several results as one."""

import contextlib
import inspect
from collections.abc import Callable, Iterator

from tarn import _native
from tarn._errors import Conflict, Error, OutcomeUnknown
from tarn._transactions import may_begin_step, new_step


def _call(function: Callable[[], object]) -> None:
    try:
        result = function()
    except OutcomeUnknown as error:  # Its ID is not this step's.
        raise Error(f"the step has saved nothing, as its function raised: {error}") from error
    if inspect.iscoroutine(result):
        result.close()
    if inspect.isawaitable(result) or isinstance(result, Iterator) or inspect.isasyncgen(result):
        raise TypeError(
            "a step's function must do its work before it returns, so it can't be async, yield "
            "or return an iterator. Nothing was saved"
        )


def step(function: Callable[[], object], name: str | None = None) -> bool:
    """Calls the function. All that it gives to `tarn.save` appears when it returns, or nothing does.

    Raises Conflict if another program has changed anything that it read.

    A step that has a name is saved at most once. If one of that name has been, this returns False.
    The name is "JOB/STEP", and lasts until `forget_job(JOB)`.
    """
    if not may_begin_step():
        raise Error("a step can't be inside another")
    made = _native.Unpublished()
    if name is not None and not made.begin_step(name):
        return False
    try:
        with new_step(made) as own:
            _call(function)
            own.finish_work()
            if failure := own.failure:
                kind = Conflict if isinstance(failure, Conflict) else Error
                raise kind(
                    f"the step has saved nothing, as one of its saves failed: {failure}"
                ) from failure
            if own.has_refused:
                raise Error(
                    "the step has saved nothing, as it refused a change by a thread that may have "
                    "been working for it. Give that work to a ThreadPoolExecutor"
                )
            own.is_saved = made.publish(own.reads)
    except OutcomeUnknown:
        raise
    except Error:
        with contextlib.suppress(Error):  # The next try will meet that.
            if name is not None and not _native.Unpublished().begin_step(name):
                return False  # Another program was first.
        raise
    return own.is_saved


def forget_job(job: str) -> bool:
    """Starts a job afresh, so that all its steps run again. False if there is no such job."""
    return _native.forget_job(job)


def accept_job(job: str) -> bool:
    """Lets the job go on with the arrays that this program has put under its names, or removed.

    It covers no other program's changes, and never a restore or a loss. False if there is no such
    job.
    """
    return _native.accept_job(job)
