"""Pickles values with their arrays in place."""

import io
import pickle
import struct
from collections.abc import Callable, Sequence
from typing import Any

from . import NAME, NAME_ON_NODES, remaking
from .copying import Copier


def _places(sizes: Sequence[int]) -> list[int]:
    places = [(8 * len(sizes) + 16 + 63) // 64 * 64]
    for size in sizes:
        places.append(places[-1] + (size + 63) // 64 * 64)
    return places


def pack(value: object, allocate: Callable[[int], Any], copier: Copier) -> Any:
    """Pickles a value into new memory, where its arrays are aligned. The first byte is 0 unless it
    has code that may keep state.
    """
    copier.dump(value)
    pieces = copier.text.getvalue(), *(one.raw() for one in copier.buffers)
    copier.buffers.clear()
    copier.clear_memo()
    sizes = [len(one) for one in pieces]
    places = _places(sizes)
    memory = allocate(places[-1])
    struct.pack_into(f"{len(sizes) + 2}q", memory, 0, copier.is_stateful, len(sizes), *sizes)
    for place, one in zip(places, pieces):
        memoryview(memory)[place : place + len(one)] = one
    return memory


def unpack(memory: Any, objects: Sequence[Any] = ()) -> Any:
    """Its arrays lie in that memory. `objects` are those of the graph's world."""
    sizes = struct.unpack_from(f"{struct.unpack_from('q', memory, 8)[0]}q", memory, 16)
    text, *buffers = (memory[place : place + size] for place, size in zip(_places(sizes), sizes))
    return load(text, objects, buffers)


def load(text: Any, objects: Sequence[Any] = (), buffers: Any = None) -> Any:
    outer, last = getattr(remaking.loading, "last", None), list[Callable[[], None]]()
    remaking.loading.last = last
    try:
        unpickler = _Unpickler(io.BytesIO(text), buffers=buffers)
        unpickler.objects = objects
        value = unpickler.load()
    finally:
        remaking.loading.last = outer
    for step in last:
        step()
    return value


class _Unpickler(pickle.Unpickler):
    objects: Sequence[Any]

    def persistent_load(self, given: Any) -> Any:
        """It is a number in a tuple, or what a Recipe has made."""
        return self.objects[given[0]] if type(given) is tuple else given

    def find_class(self, module: str, name: str) -> Any:
        if module.startswith((NAME, NAME_ON_NODES)):
            module = f"{__package__}.{module.rpartition('.')[2]}"
        return super().find_class(module, name)
