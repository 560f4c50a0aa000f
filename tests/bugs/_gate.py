"""Holds nodes at chosen calls on files, so that a fault meets the same state under any load."""

import contextlib
import ctypes
import mmap
import subprocess
from pathlib import Path
from typing import Iterator

from _nodes import kill, until
from rig import SCRATCH, TARN, Cluster, must, undecided


class _State(ctypes.Structure):
    """As in _gate.c."""

    _fields_ = [
        *((name, ctypes.c_int) for name in ("closing", "calls", "first", "last", "waiter")),
        ("pattern", ctypes.c_char * 1000),
    ]


must("cc", "-shared", "-fPIC", Path(__file__).with_suffix(".c"), "-o", SCRATCH / "gate.so")
(SCRATCH / "gate").write_bytes(bytes(ctypes.sizeof(_State)))
with open(SCRATCH / "gate", "r+b") as _file:
    _state = _State.from_buffer(mmap.mmap(_file.fileno(), 0))
_closings = iter(range(1, 2**31))
GATED = {"LD_PRELOAD": str(SCRATCH / "gate.so"), "GATE": str(SCRATCH / "gate")}


class GatedCluster(Cluster):
    def up(self, *flags: object) -> None:
        must(TARN, "up", "--dir", self.dir, *flags, env=GATED)


@contextlib.contextmanager
def holding(pattern: str, first: int = 0, last: int = 2**30) -> Iterator[None]:
    """Of the calls that match, those numbered from `first` to `last` wait meanwhile."""
    _state.pattern, _state.first, _state.last = pattern.encode(), first, last
    _state.calls = _state.waiter = 0
    _state.closing = next(_closings)
    try:
        yield
    finally:
        _state.closing = 0


def calls() -> int:
    """How many have matched."""
    return _state.calls


def waiter() -> int:
    """The first process that was held, or 0."""
    return _state.waiter


def is_held(command: subprocess.Popen[str]) -> bool:
    """Waits until a node is held, or the command ends."""
    if not until(lambda: waiter() or command.poll() is not None, 200, 0.005):
        undecided(f"{command.args[1:]} neither ended nor was held")
    return waiter() != 0


def start_until_held(cluster: Cluster, *words: object) -> subprocess.Popen[str]:
    command = cluster.start(TARN, *words)
    if not is_held(command):
        undecided(f"tarn {words[0]} ended without the call: {command.communicate()}")
    return command


def interrupt_first_backup(cluster: GatedCluster, folder: Path) -> None:
    """The nodes restart too, so that no beat of its pulse is still on its way."""
    with holding("create */data/000001/[0-9]*"):
        backup = start_until_held(cluster, "backup", folder)
        backup.kill()
        backup.wait()
        kill(cluster, 0, 1, 2)
    cluster.up()
