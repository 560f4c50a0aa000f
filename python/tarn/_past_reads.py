"""Keeps a replacement from dropping a write that came after the program read the old array.

No origin follows values through other libraries' code. So each thread remembers the first read of
every array whose values have left xarray, and that stands for any that don't say where they are from.
"""

import contextlib
import itertools
import threading
import weakref
from collections.abc import Iterable

from tarn import _native
from tarn._errors import Conflict, Error

_ticks = itertools.count()


class PastRead:
    """Unlike an Origin, it matters only to a replacement of its array."""

    def __init__(self, name: str, native: _native.Origin | None) -> None:
        self.name, self.native, self.tick = name, native, next(_ticks)
        self.is_outdated = native is None  # For certain.
        self.is_overwritten = False  # By its own thread, so only the array's description counts.
        self.is_waived = False
        self.has_conflicted = False  # So `load` drops it.
        self.conflicted_at: int | None = None  # As its thread's first read.
        _thread.all.setdefault(name, weakref.WeakSet()).add(self)

    def note_conflict(self) -> None:
        self.has_conflicted, self.conflicted_at = True, next(_ticks)

    def is_current(self, now: _native.Origin) -> bool:
        then = self.native
        if then is None or self.is_outdated or then.description != now.description:
            return False
        return self.is_overwritten or then.is_unchanged()

    def gives_way_to(self, other: "PastRead") -> bool:
        if self.conflicted_at is not None:
            return other.tick > self.conflicted_at
        then, now = self.native, other.native
        is_alike = then is not None and now is not None and then.description == now.description
        is_earlier = then is not None and other.tick < self.tick and not other.is_overwritten
        return self.is_waived or is_earlier or (self.is_overwritten and is_alike)


class _OfThread(threading.local):
    def __init__(self) -> None:
        self.first: dict[str, PastRead] = {}
        self.all: dict[str, weakref.WeakSet[PastRead]] = {}


_thread = _OfThread()


def past_reads_of(reads: list[_native.Origin]) -> list[PastRead]:
    return [PastRead(one.name, one) for one in reads if not one.name.startswith(".")]


def remember(marks: Iterable[object]) -> None:
    """Values that have these marks are leaving xarray."""
    for one in marks:
        if isinstance(one, PastRead) and _thread.first.setdefault(one.name, one).gives_way_to(one):
            _thread.first[one.name] = one


def first_reads() -> dict[str, PastRead]:
    """This thread's, by the arrays' names."""
    return _thread.first


def forget_if_refused(read: PastRead) -> bool:
    if read.has_conflicted and _thread.first.get(read.name) is read:
        del _thread.first[read.name]
    return read.has_conflicted


def forget_refused_reads() -> None:
    _thread.first = {name: one for name, one in _thread.first.items() if one.conflicted_at is None}


def waive_past_reads(name: str) -> None:
    """This thread has itself taken the name from its array."""
    _thread.first.pop(name, None)
    for one in _thread.all.pop(name, ()):
        one.is_waived = True


def note_own_change(array: _native.Handle, is_append: bool = False) -> None:
    """It is about to be made. The reads that are still current can't tell a rival's from then on."""
    held = _thread.all.get(array.name, ())
    reads = [one for one in held if one.native and one.native.id == array.id]
    reads = [one for one in reads if is_append or not (one.is_overwritten or one.is_outdated)]
    with contextlib.suppress(Error):  # They will conflict, but the change needs none of this.
        if not reads or not reads[0].native or not reads[0].native.can_be_checked():
            return
        (now := _native.ReadSet(False)).note_array(array)
        for one in reads:
            one.is_outdated = not one.is_current(now.origins()[0])
            one.is_overwritten = not one.is_outdated
            one.is_waived |= is_append and one.is_overwritten


def outdated(name: str) -> Conflict:
    return Conflict(
        f"{name!r} was not replaced, as another program or thread has changed it since you read "
        f"it, and these values may come from that read. Compute them again, or to overwrite that "
        f"change, call .load() on them and save again"
    )
