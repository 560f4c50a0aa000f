"""Seeds the generators of random numbers that a task doesn't seed itself."""

import contextlib
import ctypes
import hashlib
import random
import struct
import sys
import threading
import types
import weakref
from collections.abc import Iterator
from typing import Any

from .copying import may_keep_state, space_of
from .libraries import loaded

C = ctypes.PyDLL(None)
C.initstate.restype = C.seed48.restype = ctypes.c_void_p
FORTRANS_WORDS = 8


def dasks_generators() -> dict[str, Any]:
    """The global ones of `dask.array.random`, which makes them at first use, with no seed."""
    space = getattr(sys.modules.get("dask.array.random"), "__dict__", {})
    return space.get("_cached_states", space.get("_cached_random_states", {}))


def sympys_generators() -> list[random.Random]:
    """Its global ones."""
    space = space_of(sys.modules.get("sympy.core.random"))
    return [one for one in space.values() if type(one) is random.Random]


def _fortrans_seed(library: ctypes.CDLL, put: bytes | None = None) -> bytes:
    """Calls gfortran's RANDOM_SEED, with PUT or else with GET."""
    words = ctypes.create_string_buffer(put or b"", 4 * FORTRANS_WORDS)
    array = struct.pack(
        "PqQibbh4q", ctypes.addressof(words), -1, 4, 0, 1, 1, 0, 4, 1, 1, FORTRANS_WORDS
    )
    library["_gfortran_random_seed_i4"](None, *((array, None) if put else (None, array)))
    return words.raw


class Stream:
    """Seeds that depend only on a text."""

    def __init__(self, text: str) -> None:
        self.text, self.count, self._lock = text, 0, threading.Lock()

    def bits(self, count: int) -> int:
        with self._lock:
            self.count += 1
            digest = hashlib.shake_128(f"{self.text} {self.count}".encode())
        return int.from_bytes(digest.digest(count // 8 + 1)) % (1 << count)

    def part(self, name: str) -> "Stream":
        return Stream(f"{self.text} {name}")


class Chance:
    """All that a task can draw. It depends on the task alone, and not on what was imported when."""

    def __init__(self) -> None:
        self.graphs_seed = 0
        self.for_names = weakref.WeakSet[random.Random]()
        self._stream = Stream("")
        self._imports = threading.local()  # Has the stream of one that is under way.
        self._fortrans: dict[str, ctypes.CDLL] = {}
        self._seeded: set[str] = set()

    def take_over(self) -> None:
        # NumPy's generators get their seeds here when they are given none.
        setattr(random.SystemRandom, "getrandbits", lambda _, count: self._bits(count))
        if numpys := sys.modules.get("numpy.random.bit_generator"):
            setattr(numpys, "randbits", self._bits)
        seed = random.Random.seed

        def seed_unless_given(generator: random.Random, a: Any = None, version: int = 2) -> None:
            # The names of temporary files must differ between a task's runs.
            is_for_names = sys._getframe(2).f_globals.get("__name__") == "tempfile"
            seed(generator, self._bits(128) if a is None and not is_for_names else a, version)
            if is_for_names:
                self.for_names.add(generator)

        setattr(random.Random, "seed", seed_unless_given)
        setattr(random, "seed", getattr(random.random, "__self__").seed)

    @property
    def position(self) -> int:
        """How many seeds the bundle has had."""
        return self._stream.count

    @position.setter
    def position(self, count: int) -> None:
        self._stream.count = count

    def _bits(self, count: int) -> int:
        return (getattr(self._imports, "stream", None) or self._stream).bits(count)

    def seed(self, name: object, is_plain: bool = False) -> None:
        """For a bundle, or whatever else has this name in its graph."""
        self._stream = Stream(f"{self.graphs_seed} {name}")
        self._seeded = set() if is_plain else {"globals"}
        self._seed_globals(self._stream)
        if not is_plain:
            self._seed_libraries()

    def _seed_globals(self, stream: Stream) -> None:
        import numpy.random

        random.seed(stream.bits(128))
        numpy.random.seed([stream.bits(32) for _ in range(4)])
        dasks_generators().clear()
        C.srandom(stream.bits(31))
        C.seed48(stream.bits(48).to_bytes(6))

    def _seed_libraries(self) -> None:
        """Each once in a bundle, as it begins or as soon as it has imported that library."""

        def stream_for(name: str) -> Stream | None:
            is_new = name not in self._seeded
            self._seeded.add(name)
            return self._stream.part(name) if is_new else None

        if (helper := sys.modules.get("numba._helperlib")) and (stream := stream_for("numba")):
            for state in helper.rnd_get_np_state_ptr, helper.rnd_get_py_state_ptr:
                helper.rnd_seed(state(), stream.bits(32))
        if (generators := sympys_generators()) and (stream := stream_for("sympy")):
            for one in generators:
                one.seed(stream.bits(128))
        for path in loaded():
            if "/libgfortran" in path and ".so.5" in path and (stream := stream_for(path)):
                library = self._fortrans.get(path) or ctypes.PyDLL(path)
                self._fortrans[path] = library
                _fortrans_seed(
                    library, stream.bits(32 * FORTRANS_WORDS).to_bytes(4 * FORTRANS_WORDS)
                )
                library["_gfortran_srand"](ctypes.byref(ctypes.c_int(stream.bits(30) + 1)))

    def _set_globals_aside(self, stack: contextlib.ExitStack, stream: Stream) -> None:
        numpys = sys.modules["numpy.random"]
        stack.callback(random.setstate, random.getstate())
        stack.callback(numpys.set_state, numpys.get_state())
        stack.callback(dasks_generators().update, dict(dasks_generators()))
        stack.callback(lambda: dasks_generators().clear())
        room = ctypes.create_string_buffer(128)
        stack.callback(
            lambda one, _: C.setstate(ctypes.c_void_p(one)), C.initstate(1, room, 128), room
        )
        stack.callback(C.seed48, ctypes.string_at(C.seed48(bytes(6)), 6))
        self._seed_globals(stream)
        seed = stream.bits(32 * FORTRANS_WORDS).to_bytes(4 * FORTRANS_WORDS)
        for library in self._fortrans.values():
            stack.callback(_fortrans_seed, library, _fortrans_seed(library))
            _fortrans_seed(library, seed)

    @contextlib.contextmanager
    def importing(self, module: types.ModuleType) -> Iterator[None]:
        """An import draws the same in each bundle of a graph, and leaves the bundle's numbers."""
        outer = getattr(self._imports, "stream", None)
        self._imports.stream = stream = Stream(f"{self.graphs_seed} import {module.__name__}")
        try:
            with contextlib.ExitStack() as stack:
                is_ready = hasattr(sys.modules.get("numpy.random"), "seed")
                # Other threads would draw the import's numbers.
                if is_ready and may_keep_state(module) and threading.active_count() == 1:
                    self._set_globals_aside(stack, stream.part("globals"))
                yield
        finally:
            self._imports.stream = outer
        if not outer and self._seeded:
            self._seed_libraries()


chance = Chance()
