"""The compiled libraries that a process has loaded."""

import contextlib
import ctypes
import functools
import hashlib
import os
import sys
from typing import Any, NamedTuple

SYSTEMS = "/usr/lib", "/usr/lib64", "/lib", "/lib64", "/proc", f"{sys.base_prefix}/lib"


class _Link(ctypes.Structure):
    """As `link_map` in <link.h>."""

    _fields_ = [
        ("base", ctypes.c_size_t),
        ("name", ctypes.c_char_p),
        ("within", ctypes.c_size_t),
        ("next", ctypes.c_void_p),
    ]


def loaded() -> dict[str, int]:
    """An address within each, by the path that it was loaded from."""
    places, pointer = [ctypes.pythonapi._handle], ctypes.c_void_p.from_address
    while place := pointer(places[-1] + _Link.next.offset).value:
        places.append(place)
    return _described(tuple(places))


@functools.lru_cache(1)
def _described(places: tuple[int, ...]) -> dict[str, int]:
    links: list[Any] = list(map(_Link.from_address, places))
    return {os.path.abspath(os.fsdecode(one.name)): one.within for one in links if b"/" in one.name}


def is_installed(path: str, packages: tuple[str, ...]) -> bool:
    """Such a library is known by the version of its system or package."""
    is_tarns = os.path.basename(path).startswith(("libtarn", "_native.abi3"))
    return is_tarns or path.startswith(_with_slashes(packages))


@functools.cache
def _with_slashes(packages: tuple[str, ...]) -> tuple[str, ...]:
    folders = *SYSTEMS, *packages
    return tuple(f"{one}/" for one in (*folders, *(os.path.realpath(one) for one in folders)))


class Library(NamedTuple):
    """A file that the program has loaded. It has no facts if it has been replaced since."""

    size_and_time: tuple[int, int] | None = None
    digest: bytes = b""

    @staticmethod
    def at(path: str) -> "Library":
        with open(path, "rb") as file:
            facts = os.fstat(file.fileno())
            digest = hashlib.file_digest(file, "sha256").digest()
        return Library((facts.st_size, facts.st_mtime_ns), digest)

    def is_at(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            facts = os.stat(path)
            is_untouched = self.size_and_time == (facts.st_size, facts.st_mtime_ns)
            return is_untouched or self.digest == Library.at(path).digest
        return False
