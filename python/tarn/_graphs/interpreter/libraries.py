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
    found, place = {}, ctypes.pythonapi._handle
    while place:
        link: Any = _Link.from_address(place)
        if b"/" in link.name:
            found[os.path.abspath(os.fsdecode(link.name))] = link.within
        place = link.next
    return found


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
