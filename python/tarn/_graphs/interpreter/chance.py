"""Seeds the generators of random numbers that a task doesn't seed itself."""

import contextlib
import hashlib
import random
import sys
import types
import weakref
import zlib
from collections.abc import Iterator
from typing import Any

from .pickling import may_keep_state


def dasks_generators() -> dict[str, Any]:
    """The global ones of `dask.array.random`, which makes them at first use, with no seed."""
    space = getattr(sys.modules.get("dask.array.random"), "__dict__", {})
    return space.get("_cached_states", space.get("_cached_random_states", {}))


class Chance:
    """All that a task can draw. It depends on the task alone, and not on what was imported when."""

    def __init__(self) -> None:
        self.text, self.count = "", 0
        self.for_names = weakref.WeakSet[random.Random]()

    def take_over(self) -> None:
        # NumPy's generators get their seeds here when they are given none.
        setattr(random.SystemRandom, "getrandbits", lambda _, count: self.bits(count))
        seed = random.Random.seed

        def seed_unless_given(generator: random.Random, a: Any = None, version: int = 2) -> None:
            # The names of temporary files must differ between a task's runs.
            is_for_names = sys._getframe(2).f_globals.get("__name__") == "tempfile"
            seed(generator, self.bits(128) if a is None and not is_for_names else a, version)
            if is_for_names:
                self.for_names.add(generator)

        setattr(random.Random, "seed", seed_unless_given)
        setattr(random, "seed", getattr(random.random, "__self__").seed)

    def bits(self, count: int) -> int:
        self.count += 1
        digest = hashlib.shake_128(f"{self.text} {self.count}".encode()).digest(count // 8 + 1)
        return int.from_bytes(digest) % (1 << count)

    def seed(self, text: str) -> None:
        import numpy.random

        self.text, self.count = text, 0
        random.seed(self.bits(128))
        numpy.random.seed([self.bits(32) for _ in range(4)])
        dasks_generators().clear()

    def seed_numba(self) -> None:
        if helper := sys.modules.get("numba._helperlib"):
            for k, state in enumerate((helper.rnd_get_np_state_ptr, helper.rnd_get_py_state_ptr)):
                helper.rnd_seed(state(), zlib.crc32(f"{self.text} {k}".encode()))

    @contextlib.contextmanager
    def importing(self, module: types.ModuleType) -> Iterator[None]:
        """Each import has its own seed."""
        with contextlib.ExitStack() as stack:
            stack.callback(vars(self).update, dict(vars(self)))
            numpys = sys.modules.get("numpy.random")
            if numpys and hasattr(numpys, "seed") and may_keep_state(module):
                stack.callback(random.setstate, random.getstate())
                stack.callback(numpys.set_state, numpys.get_state())
                stack.callback(dasks_generators().update, dict(dasks_generators()))
                stack.callback(lambda: dasks_generators().clear())
                self.seed(module.__name__)
            self.text, self.count = module.__name__, 0
            yield


chance = Chance()
