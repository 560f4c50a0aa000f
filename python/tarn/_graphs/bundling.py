"""Pickles bundles of tasks, as interpreter/bundles.py reads them.

A first pickle of each shows what belongs in the graph's world. It also serves a plain bundle. Any
other is pickled again once the world is known, and then refers to the world's objects.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import dask.array.core
import numpy as np

from tarn import _native
from tarn._graphs.boxes import Read, Write
from tarn._graphs.interpreter import bundles, channel, pickling, world
from tarn._graphs.interpreter.copying import Recipe, may_keep_state, owner_of
from tarn._graphs.interpreter.evidence import Plan
from tarn._graphs.sampling import Sample
from tarn._graphs.sending import Sender, Sending

LEAST_PART_BYTES = 4096
STORING = {id(one) for name, one in vars(dask.array.core).items() if name.endswith("store_chunk")}

# Gives the number of an array in the job, and the boxes of it that hold these values.
Locate = Callable[[Read | Write], tuple[int, list[channel.Box]]]


class StoresInProgram(Exception):
    """The graph is one of `dask.array.store`, whose targets would only be copied."""


class Work(NamedTuple):
    code: bytes
    parts: list[int]
    boxes: "list[_native.GraphBox]"


class _Shared:
    """What all of a graph's bundles have in common."""

    def __init__(self, sending: Sending, locate: Locate) -> None:
        self.sending, self.locate = sending, locate
        self.code: dict[int, object] = {}  # What bundles have called so far.
        self.plain_names: dict[int, object] = {}  # The functions and classes that go by name.
        # Large arrays are pickled once. Each is kept, so that its id stays its own.
        self.parts: dict[int, tuple[int, object]] = {}
        self._are_plain: dict[int, tuple[bool, object]] = {}

    def is_plain(self, array: Any) -> bool:
        if not array.dtype.hasobject:
            return True
        if id(array) not in self._are_plain:
            (sender := Sender(self.sending)).dump(array)
            self._are_plain[id(array)] = not sender.is_stateful, array
        return self._are_plain[id(array)][0]


class _BundleCopier(Sender):
    def __init__(self, shared: _Shared) -> None:
        super().__init__(shared.sending, is_in_band=True)
        self._shared = shared
        self._parts = [world.PART]  # An input may be of the world's classes.
        self._boxes: "list[_native.GraphBox]" = []

    def work_of(self, number: int, tasks: object, plan: Plan | None = None) -> Work:
        self.dump((number, tasks, plan and tuple(plan), self.generators))
        return Work(bytes([self.is_stateful]) + self.text.getvalue(), self._parts, self._boxes)

    def reduction_of(self, value: Any) -> Any:
        if type(value) in (Read, Write):
            array, boxes = self._shared.locate(value)
            self._boxes += [(array, *box) for box in boxes]
            verb, values = (
                (channel.read, value.source)
                if isinstance(value, Read)
                else (channel.write, value.target)
            )
            return functools.partial, (verb, array, values.dtype, value.extents, boxes)
        if id(value) in STORING:
            raise StoresInProgram
        if type(value) is np.ndarray and value.nbytes >= LEAST_PART_BYTES:
            if id(owner_of(value)) not in self.owners and self._shared.is_plain(value):
                parts = self._shared.parts
                self._parts.append(parts.setdefault(id(value), (len(parts) + 1, value))[0])
                return bundles.part, (self._parts[-1],)
        return super().reduction_of(value)


class _PartCopier(Sender):
    keeps_layouts = True


class _First(_BundleCopier):
    def __init__(self, shared: _Shared) -> None:
        super().__init__(shared)
        self.arrays: set[int] = set()

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._shared.plain_names:
            return NotImplemented
        reduction = super().reducer_override(value)
        if reduction is NotImplemented and callable(value) and not may_keep_state(value):
            self._shared.plain_names[id(value)] = value
        return reduction

    def reduction_of(self, value: Any) -> Any:
        is_shared = self.sending.belongs(value)
        if type(value) is np.ndarray:
            self.arrays.add(id(value))
            is_shared = value.nbytes >= LEAST_PART_BYTES and not self._shared.is_plain(value)
        elif callable(value) and may_keep_state(value):
            is_shared |= id(value) in self._shared.code
            self._shared.code[id(value)] = value
        if not is_shared:
            return super().reduction_of(value)
        self.is_stateful = True
        self.sending.add(value)
        return int, ()

    def globals_for(self, function: Any) -> dict[str, Any] | None:
        return None if super().globals_for(function) is None else {}


class _Second(_BundleCopier):
    keeps_layouts = True

    def persistent_id(self, value: object) -> tuple[int] | Recipe | None:
        if id(value) in self.sending.members:
            return (self.sending.number_of(value),)
        return self.stand_in_for(value)


def pickled(
    all_tasks: Sequence[object], sending: Sending, locate: Locate, sample: Sample
) -> tuple[list[Work], list[bytes]]:
    """Gives each bundle's work, and the parts."""
    shared, work, arrays = _Shared(sending, locate), list[Work](), dict[int, set[int]]()
    for number, tasks in enumerate(all_tasks):
        work.append((first := _First(shared)).work_of(number, tasks))
        if first.is_stateful:
            work[-1], arrays[number] = Work(b"", [], []), first.arrays
    if arrays:
        sample.make_plans()
    sending.explore()
    for number in sorted({*arrays, *sample.plans}):
        second = _Second(shared)
        second.is_stateful, second.owners = True, arrays.get(number, ())
        work[number] = second.work_of(number, all_tasks[number], sample.plans.get(number))
    used = {part for one in work for part in one.parts}
    parts = [
        bytes(pickling.pack(array, bytearray, _PartCopier(sending))) if part in used else b""
        for part, array in shared.parts.values()
    ]
    return work, [sending.packed(), *parts]
