"""What a save checks before it takes an array's name, besides the reads that it makes itself."""

import math
from collections.abc import Container

import xarray as xr

from tarn import _native
from tarn._array import open
from tarn._carrying import has_unknown_values, mark, past_reads_in
from tarn._errors import Conflict
from tarn._lazy import LazyArray
from tarn._origins import add_origins, marks_of
from tarn._past_reads import PastRead, histories, next_tick, note_refusal, was_refused


def _reads_behind(
    values: xr.Variable, name: str, is_read: bool = False
) -> tuple[float, set[PastRead]]:
    """With a tick, after which no other thread may have changed the array. After a conflict, a
    save that `is_read` from the array on the nodes counts as computing the values again.
    """
    marks = *past_reads_in(values), *marks_of([values._data])  # A formula has only a blame's.
    own = {one for one in marks if isinstance(one, PastRead) and one.name == name}
    since = min((one.tick for one in own), default=math.inf)
    if history := histories.get(name):
        looked, firsts = history.behind_unknown_values()
        is_outdated = any(one.native is None for one in firsts)
        if is_outdated or (
            has_unknown_values(values, name) and not (is_read and was_refused(name))
        ):
            return min(since, looked), own | firsts
    return since, own


def check_past_reads(values: xr.Variable, name: str, reads: _native.ReadSet) -> None:
    """If the values may come from the array, the save depends on that being as it was then."""
    since, past = _reads_behind(values, name, any(one.name == name for one in reads.origins()))
    if since == math.inf and not past or not _native.exists(name):
        return
    reads.note_array(old := open(name)._handle)
    now = next(one for one in reads.origins() if one.id == old.id)
    is_current = all(one.is_current(now) for one in past)
    if not is_current or name in histories and histories[name].has_other_thread_changed(since):
        raise Conflict(
            f"{name!r} was not replaced, as another program or thread has changed it since you "
            f"read it, and these values may come from that read. Compute them again, or to "
            f"overwrite that change, call .load() on them and save again"
        )


def check_sources_keep_names(names: Container[str], reads: _native.ReadSet) -> None:
    """A handle follows its array to a new name, and another may have taken the old one."""
    for one in reads.origins():
        if one.name in names and _native.name_of(one.id) != one.name and _native.exists(one.name):
            raise Conflict(
                f"{one.name!r} was not replaced, as it is no longer the array that these values "
                f"come from, which has been renamed or replaced. Open it again"
            )


def blame(values: xr.Variable, name: str) -> None:
    """After a conflict the reads stay with the values. For other values they stand until the
    program reads the array again, or loads anything.
    """
    past = list(_reads_behind(values, name)[1])
    for one in past:
        one.refused_at = next_tick()
    note_refusal(name)
    add_origins(values._data, past) if isinstance(values._data, LazyArray) else mark(values, past)
