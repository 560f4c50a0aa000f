"""Keeps a replacement from dropping a change that came after the program read the old array.

Nothing follows values through other libraries' code. So the program remembers its first read of
every array, and that stands for all values that are not known to come from a later one.
"""

import contextlib
import itertools
import math
import weakref
from collections.abc import Iterator
from contextvars import ContextVar
from threading import local

from tarn import _native

next_tick = itertools.count().__next__
ANY_THREAD = -1


class PastRead:
    """Unlike an Origin, it matters only to a replacement of its array."""

    def __init__(self, name: str, native: _native.Origin | None, tick: int) -> None:
        self.name, self.native, self.tick = name, native, tick
        self.description = native and native.description  # As the program's appends have left it.
        self.is_waived = False
        self.refused_at = math.inf  # A read after this tick takes its place, and `load` drops it.

    @property
    def is_refused(self) -> bool:
        return self.refused_at < math.inf

    def is_current(self, now: _native.Origin) -> bool:
        """Whether no other program has changed the array since."""
        if self.native is None or self.description != now.description:
            return False
        return self.native.has_only_own_writes(now)


# It marks values that others may have been mixed into, of which nothing says where they are from.
UNKNOWN = PastRead("", None, -1)


class History:
    """What the program has done with the array of one name."""

    def __init__(self) -> None:
        self.first: PastRead | None = None
        self.held = weakref.WeakSet[PastRead]()
        self.latest: tuple[float, PastRead | None] = math.inf, None  # A tick, and `first` by then.
        # By thread: the same for its first read, and when it last made a change.
        self.looks: dict[int, tuple[float, PastRead | None]] = {}
        self.changes: dict[int, float] = {}

    def first_for(self, tick: int) -> PastRead | None:
        return self.first if self.first and tick < self.first.refused_at else None

    def note(self, read: PastRead, tick: int) -> None:
        self.held.add(read)
        self.first = self.first_for(tick) or read
        self.latest = tick, self.first
        # A thread may have been handed the values of any read before its own.
        own = self.looks.setdefault(actor(), (self.first.tick, self.first))
        if _thread.refusals.pop(self, None) or not own[1]:
            self.looks[actor()] = self.latest

    def behind_unknown_values(self) -> tuple[float, set[PastRead]]:
        """When this thread first read, or else any last did, and the first reads that still stand."""
        has_read_again = self.latest[0] > _thread.refusals.get(self, math.inf)
        tick, own = self.latest if has_read_again else self.looks.get(actor(), self.latest)
        return tick, {one for one in (self.first, own) if one and not one.is_waived}

    def has_other_thread_changed(self, since: float) -> bool:
        return any(
            at > since for by, at in list(self.changes.items()) if by not in (actor(), ANY_THREAD)
        )


class _OfThread(local):
    def __init__(self) -> None:
        self.number = 1 + next_tick()  # A later thread may have the same ID.
        self.refusals: dict[History, int] = {}  # With their ticks, until it reads again.


histories: dict[str, History] = {}
_thread = _OfThread()
acting_for = ContextVar("tarn's acting thread", default=0)  # In a task that Dask runs here.


@contextlib.contextmanager
def storing_for_dask() -> Iterator[None]:
    """Unless it is known who started that, it counts as every thread's own."""
    token = acting_for.set(acting_for.get() or ANY_THREAD)
    try:
        yield
    finally:
        acting_for.reset(token)


def actor() -> int:
    return acting_for.get() or _thread.number


def was_refused(name: str) -> bool:
    """Whether this thread has been told of a conflict, and has not read the array since."""
    return histories.get(name) in _thread.refusals


def move_past_reads(old: str, new: str) -> None:
    if history := histories.pop(old, None):
        histories[new] = history
        for one in list(history.held):
            one.name = new


def _history_of(name: str) -> History:
    return histories.get(name) or histories.setdefault(name, History())


def note_reads(reads: list[_native.Origin], tick: int) -> list[PastRead]:
    """They began after the tick, and their values have come into the program."""
    noted = [PastRead(one.name, one, tick) for one in reads if not one.name.startswith(".")]
    for one in noted:
        _history_of(one.name).note(one, tick)
    return noted


def note_look(array: _native.Handle) -> None:
    """Comes before a read that gives no origin. Only the first asks the cluster anything."""
    if not (name := array.name).startswith("."):
        history, tick = _history_of(name), next_tick()
        history.note(history.first_for(tick) or PastRead(name, _native.glance(array), tick), tick)


def note_outdated(name: str) -> None:
    """What is being read under this name is not all that it stands for by now."""
    _history_of(name).first = PastRead(name, None, next_tick())


def note_refusal(name: str, since: int = -1) -> None:
    """The program is told of a conflict with its first read, if that came after the tick."""
    history = histories.get(name)
    if history and (since < 0 or history.first and history.first.tick > since):
        for one in history.behind_unknown_values()[1]:
            one.refused_at = next_tick()
        _thread.refusals[history] = next_tick()


def forget_refused_reads() -> None:
    while _thread.refusals:
        history, _ = _thread.refusals.popitem()
        if history.first and history.first.is_refused:
            history.first = None
        history.looks[actor()] = next_tick(), None


def waive_past_reads(name: str) -> None:
    """This thread has itself taken the name from its array."""
    if history := histories.get(name):
        for one in list(history.held):
            one.is_waived = True
        history.first, history.changes[actor()] = None, next_tick()
        history.looks[actor()] = next_tick(), None
        if history.looks.keys() <= {actor()}:
            histories.pop(name, None)


@contextlib.contextmanager
def changing(name: str) -> Iterator[None]:
    """The nodes tell the program's writes from others', but not one thread's from another's."""
    changes = histories[name].changes if name in histories else {}
    changes[actor()] = math.inf
    try:
        yield
    finally:
        changes[actor()] = next_tick()


def note_own_append(name: str, before: int, after: int) -> None:
    """These are the array's descriptions."""
    for one in list(histories[name].held) if name in histories else ():
        if one.description == before:
            one.description = after
