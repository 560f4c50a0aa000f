"""Remembers which arrays the values in the program's memory were computed from, and when.

NumPy's arrays have no room for that, so it is kept beside them. docs/internals/python.md
says what depends on it.
"""

import contextlib
import itertools
import threading
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from tarn import _native
from tarn._errors import Conflict, Error
from tarn._past_reads import PastRead, changing, waive_past_reads

_ticks = itertools.count()


class _Noted(threading.local):
    def __init__(self) -> None:
        self.by_name: dict[str, weakref.WeakSet[Origin]] = {}
        self.write: _native.OwnWrite | None = None


class State:
    """An array's values between two writes."""

    def __init__(self, first_read: _native.Origin) -> None:
        self.first_read, self.number = first_read, next(_ticks)


class Origin:
    def __init__(self, native: _native.Origin) -> None:
        self.native, self.state, self.tick = native, _state_of(native), next(_ticks)
        native.set_state(self.state.number)
        _noted.by_name.setdefault(native.name, weakref.WeakSet()).add(self)


_noted = _Noted()
_by_holder: dict[int, list[Origin | PastRead]] = {}
_latest_states = weakref.WeakValueDictionary[int, State]()
_states_lock = threading.Lock()


def _state_of(read: _native.Origin) -> State:
    own, outdated = State(read), None
    if not read.is_unchanged():
        return own
    while True:
        with _states_lock:
            if (latest := _latest_states.get(read.id)) is None or latest is outdated:
                _latest_states[read.id] = own
                return own
        if latest.first_read.is_unchanged():
            return latest if read.is_unchanged() else own
        outdated = latest


def are_any_held() -> bool:
    return bool(_by_holder)


def waive_origins(name: str) -> None:
    """This thread has itself taken the name from its array."""
    waive_past_reads(name)
    for origin in _noted.by_name.pop(name, ()):
        origin.native.waive()


def own_write() -> _native.OwnWrite | None:
    """The binding makes a write with this."""
    return _noted.write


@contextlib.contextmanager
def writing_to(array: _native.Handle) -> Iterator[None]:
    """A thread knows of its own write, so its origins go on from there if that is the only one."""
    held = [one for one in _noted.by_name.get(array.name, ()) if one.native.id == array.id]
    current: list[State] = []
    with contextlib.suppress(Error):  # They will conflict, but the write needs none of this.
        if held and held[0].native.can_be_checked():
            states = {one.state for one in held}
            current = [state for state in states if state.first_read.is_unchanged()]
    write = _noted.write = _native.OwnWrite(current[0].first_read) if current else None
    try:
        with changing(array.name):
            yield
    finally:
        _noted.write = None
    with contextlib.suppress(Error):
        if write:
            (reads := _native.ReadSet(False)).note_array(array)
            now = Origin(reads.origins()[0])
            for one in held if write.was_alone() else ():
                if one.state in current and one.native.description == now.native.description:
                    one.native, one.state = one.native.renewed(now.native), now.state


def owner_of(values: Any) -> Any:
    """The array that has the memory, which its views share."""
    while isinstance(values.base, np.ndarray):
        values = values.base
    return values


def _earliest(all: Iterable[Origin | PastRead]) -> list[Origin | PastRead]:
    """An origin for each state, and a past read for each array."""
    kept: dict[object, Origin | PastRead] = {}
    for one in sorted(all, key=lambda one: -one.tick):
        if not (one.is_waived if isinstance(one, PastRead) else one.native.is_waived):
            kept[one.name if isinstance(one, PastRead) else one.state] = one
    return list(kept.values())


def refuse_two_instants(origins: list[Origin]) -> None:
    states: dict[int, State] = {}
    for one in origins:
        if states.setdefault(one.native.id, one.state) is not one.state:
            raise Conflict(
                f"another program or thread wrote to {one.native.name!r} between two reads that "
                f"this result is computed from. Compute it again, or call .load() on its parts to "
                f"use them as they are"
            )
    if len(states) > 1:
        (reads := _native.ReadSet(False)).note_origins(natives(origins))
        reads.confirm()


def marks_of(holders: Iterable[object]) -> list[Origin | PastRead]:
    return _earliest(one for holder in holders for one in _by_holder.get(id(holder), ()))


def origins_of(holders: Iterable[object]) -> list[Origin]:
    return [one for one in marks_of(holders) if isinstance(one, Origin)]


def drop_marks(holder: object) -> None:
    if id(holder) in _by_holder:
        _by_holder[id(holder)] = []


def _forget(key: int) -> None:
    _by_holder.pop(key, None)


def add_origins(holder: object, origins: Sequence[Origin | PastRead]) -> None:
    if not origins:
        return
    if id(holder) not in _by_holder:
        weakref.finalize(holder, _forget, id(holder))
    _by_holder[id(holder)] = _earliest([*_by_holder.get(id(holder), ()), *origins])


def natives(origins: Iterable[Origin]) -> list[_native.Origin]:
    return [one.native for one in origins]
