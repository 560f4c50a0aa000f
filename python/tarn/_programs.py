"""The commands of a wheel, which run the programs of the installation inside it."""

import os
import signal
import sys
from pathlib import Path


def prefix() -> Path:
    """The folder with Tarn's bin, lib and include, which CMAKE_PREFIX_PATH needs."""
    package = Path(__file__).absolute().parent
    return package / "prefix" if (package / "prefix").is_dir() else package.parents[2]


def _become(name: str) -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and exec would keep that.
    program = str(prefix() / "bin" / name)
    os.execv(program, [program, *sys.argv[1:]])


def tarn() -> None:
    _become("tarn")


def nightly() -> None:
    _become("nightly")
