"""What a save checks before it takes an array's name, besides the reads that it makes itself."""

from collections.abc import Container, Iterator

import xarray as xr

from tarn import _native
from tarn._array import open
from tarn._carrying import has_programs_values, mark, origins_in, past_reads_in
from tarn._engine_cache import is_still_stored
from tarn._errors import Conflict
from tarn._lazy import LazyArray
from tarn._origins import add_origins, marks_of
from tarn._past_reads import PastRead, first_reads, outdated


def _reads_behind(values: xr.Variable, name: str, is_read_in_step: bool) -> Iterator[PastRead]:
    marks = *past_reads_in(values), *marks_of([values._data])  # A formula has only a blame's.
    yield from (own := [one for one in marks if isinstance(one, PastRead) and one.name == name])
    if (
        (first := first_reads().get(name))
        and not first.is_waived
        and has_programs_values(values._data)
    ):
        is_traced = own or any(one.native.name == name for one in origins_in(values))
        is_fresh = is_read_in_step or is_still_stored(values._data)
        if first.native is None or not (is_traced or is_fresh):
            yield first


def check_past_reads(
    values: xr.Variable, name: str, reads: _native.ReadSet, is_read_in_step: bool
) -> None:
    """If the values may come from the array, the save depends on that being as it was then."""
    past = list(_reads_behind(values, name, is_read_in_step))
    if not past or not _native.exists(name):
        return
    reads.note_array(old := open(name)._handle)
    now = next(one for one in reads.origins() if one.id == old.id)
    if not all(one.is_current(now) for one in past):
        raise outdated(name)


def check_sources_keep_names(names: Container[str], reads: _native.ReadSet) -> None:
    """A handle follows its array to a new name, and another may have taken the old one."""
    for one in reads.origins():
        if one.name in names and _native.name_of(one.id) != one.name and _native.exists(one.name):
            raise Conflict(
                f"{one.name!r} was not replaced, as it is no longer the array that these values "
                f"come from, which has been renamed or replaced. Open it again"
            )


def blame(values: xr.Variable, name: str) -> None:
    """After a conflict the thread's first read stays with the values. For other values it stands
    until the thread reads the array again, or loads anything.
    """
    for one in past_reads_in(values):
        one.has_conflicted |= one.name == name
    if read := first_reads().get(name):
        read.note_conflict()
        is_formula = isinstance(values._data, LazyArray)
        add_origins(values._data, [read]) if is_formula else mark(values, [read])
