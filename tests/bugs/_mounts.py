"""Runs the case in a mount namespace of its own. Import it before the rig."""

import ctypes
import os
import sys

if not os.environ.get("CASE_HAS_NAMESPACE"):
    flags = "-m" if os.geteuid() == 0 else "-rm"
    os.execvpe(
        "unshare",
        ["unshare", flags, sys.executable, *sys.argv],
        os.environ | {"CASE_HAS_NAMESPACE": "1"},
    )

_libc = ctypes.CDLL(None, use_errno=True)
_BIND, _DETACH = 4096, 2


def mount(source: os.PathLike[str], target: os.PathLike[str]) -> None:
    if _libc.mount(os.fsencode(source), os.fsencode(target), None, _BIND, None):
        raise OSError(ctypes.get_errno(), "mount")


def unmount(target: os.PathLike[str]) -> None:
    _libc.umount2(os.fsencode(target), _DETACH)
