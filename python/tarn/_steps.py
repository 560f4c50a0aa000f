"""Saves several results as one."""

import contextlib
import contextvars
from collections.abc import Callable, Iterator

from tarn import _native
from tarn._errors import Error, OutcomeUnknown
from tarn._lazy import lazy

PREFIX = "steps/"
_open: contextvars.ContextVar[_native.Unpublished | None]
_open = contextvars.ContextVar("tarn's step", default=None)


def is_in_step() -> bool:
    return _open.get() is not None


@contextlib.contextmanager
def publishing() -> Iterator[_native.Unpublished]:
    """What is added appears at the end of the block, or else with the step that is open."""
    if (outer := _open.get()) is not None:
        try:
            yield outer
        except BaseException:
            outer.discard()  # It may hold a part of this save, so the step can't go on.
            raise
        return
    made = _native.Unpublished()
    try:
        yield made
        made.publish()
    finally:
        made.discard()


def step(function: Callable[[], object], name: str | None = None) -> bool:
    """Calls the function. All that it gives to `tarn.save` appears when it returns, or nothing does.

    A step that has a name is saved at most once. If one of that name has been, this returns False.
    """
    if is_in_step():
        raise Error("a step can't be inside another")
    mark = None if name is None else PREFIX + name
    if mark and _native.exists(mark):
        return False
    try:
        with publishing() as made:
            token = _open.set(made)
            try:
                function()
            finally:
                _open.reset(token)
            if mark:
                made.add([(mark, lazy([1]).expression, [1], ["saved"], {}, {}, {})])
    except OutcomeUnknown:
        raise
    except Error:
        if mark and _native.exists(mark):  # Another program was first.
            return False
        raise
    return True
