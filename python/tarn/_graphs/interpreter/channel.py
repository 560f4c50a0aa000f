"""Moves chunks and results between an interpreter and its worker."""

import bisect
import math
import mmap
import os
import struct
import weakref
from collections.abc import Sequence
from typing import Any

from .copying import Copier
from .pickling import pack

SOCKET, MEMORY = 3, 4  # As in src/node/keeper.hpp.
DONE, FAILED, READ, WRITE, MEASURE, TAKE, KEEP = range(7)  # As in graphs/stage.cpp.

Box = tuple[Sequence[int], Sequence[int]]


class Worker:
    """The socket to the worker, and the memory that both map."""

    def connect(self) -> None:
        self.memory = memoryview(mmap.mmap(MEMORY, 0))
        self.used, self.freed = [(len(self.memory), 0)], list[tuple[int, int]]()
        self.offset = 0  # Of the latest allocation.

    def allocate(self, size: int) -> Any:
        import numpy

        while self.freed:
            self.used.remove(self.freed.pop())
        room, offset = size // 4096 * 4096 + 4096, 0
        for start, end in self.used:
            if start - offset >= room:
                break
            offset = end
        else:
            raise MemoryError(f"a chunk of {size >> 20} MiB is too large. Use smaller chunks")
        bisect.insort(self.used, (offset, offset + room))
        values = numpy.frombuffer(self.memory[offset : offset + size], numpy.uint8)
        weakref.finalize(values, self.freed.append, (offset, offset + room))
        self.offset = offset
        return values

    def receive(self, size: int) -> bytes:
        pieces = []
        while size:
            pieces.append(os.read(SOCKET, size) or os._exit(0))
            size -= len(pieces[-1])
        return b"".join(pieces)

    def number(self) -> int:
        return struct.unpack("q", self.receive(8))[0]

    def ask(self, kind: int, subject: int, offset: int, size: int, box: Box = ((), ())) -> int:
        wide = (0, 0, 0, 0, *box[0])[-4:] + (1, 1, 1, 1, *box[1])[-4:]
        os.write(SOCKET, struct.pack("12q", kind, subject, offset, size, *wide))
        return self.number() if kind > FAILED else 0

    def move(self, kind: int, array: int, boxes: Sequence[Box], item_size: int) -> None:
        """Between the latest allocation and some boxes, which follow one another in it."""
        offset = self.offset
        for box in boxes:
            self.ask(kind, array, offset, size := math.prod(box[1]) * item_size, box)
            offset += size

    def take(self, value: int) -> Any:
        memory = self.allocate(self.ask(MEASURE, value, 0, 0))
        self.ask(TAKE, value, self.offset, memory.size)
        return memory

    def keep(self, task: int, value: object, copier: Copier) -> None:
        memory = pack(value, self.allocate, copier)
        self.ask(KEEP, task, self.offset, memory.size)

    def finish(self, failure: bytes) -> None:
        offset = len(self.memory) - len(failure)
        self.memory[offset:] = failure
        self.ask(FAILED if failure else DONE, 0, offset, len(failure))


worker = Worker()


def read(array: int, dtype: Any, shape: Sequence[int], boxes: Sequence[Box]) -> Any:
    values = worker.allocate(math.prod(shape) * dtype.itemsize)
    worker.move(READ, array, boxes, dtype.itemsize)
    return values.view(dtype).reshape(shape)


def storable(chunk: Any, dtype: Any, shape: Sequence[int]) -> Any:
    """Dask takes a function's word for its results' type and shape."""
    import numpy

    if numpy.ma.is_masked(chunk):
        if dtype.kind != "f":
            raise ValueError(f"a chunk has masked elements, and {dtype} has no NaN")
        chunk = chunk.astype(dtype).filled(numpy.nan)
    chunk = numpy.asarray(chunk)
    is_alike = numpy.can_cast(chunk.dtype, dtype, "same_kind" if dtype.kind == "f" else "safe")
    if is_alike and chunk.dtype.kind == "f" and chunk.dtype.itemsize > dtype.itemsize:
        with numpy.errstate(all="ignore"):
            if numpy.isfinite(chunk[numpy.isinf(chunk.astype(dtype))]).any():
                raise ValueError(f"a chunk was declared as {dtype}, and has too large a number")
    if chunk.shape != tuple(shape) or not (is_alike or (chunk.astype(dtype) == chunk).all()):
        raise ValueError(
            f"a chunk of {chunk.dtype} {chunk.shape} was declared as {dtype} {tuple(shape)}"
        )
    return chunk


def write(array: int, dtype: Any, shape: Sequence[int], boxes: Sequence[Box], chunk: Any) -> None:
    chunk = storable(chunk, dtype, shape)
    values = worker.allocate(chunk.size * dtype.itemsize)
    values.view(dtype).reshape(shape)[...] = chunk
    worker.move(WRITE, array, boxes, dtype.itemsize)
