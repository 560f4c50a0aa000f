"""Describes a Python, so that a node's can be compared with the program's."""

import contextlib
import ctypes
import os
import sys
from collections.abc import Iterable
from typing import Any

OPENBLAS_PROCESSOR = [f"{a}openblas_get_corename{b}" for a in ("", "scipy_") for b in ("", "64_")]


def packages(paths: Iterable[str]) -> set[str]:
    """What must be the same on every node."""
    found = {f"Python {sys.version}"}
    for path in paths:
        with contextlib.suppress(OSError):
            names = [os.path.splitext(name) for name in os.listdir(path)]
            found.update(name for name, kind in names if kind in (".dist-info", ".egg-info"))
    return found


def numpys_core() -> Any:
    is_old = sys.modules["numpy"].__version__.startswith("1.")
    return sys.modules[f"numpy.{'core' if is_old else '_core'}._multiarray_umath"]


def kernels() -> tuple[set[str], dict[str, str]]:
    """The sets of instructions that NumPy uses, and the processor that its BLAS is set for."""
    core, processor = numpys_core(), {}
    library = ctypes.CDLL(core.__file__)
    for name in OPENBLAS_PROCESSOR:
        if ask := getattr(library, name, None):
            ask.restype = ctypes.c_char_p
            processor["OPENBLAS_CORETYPE"] = ask().decode()
    if ask := getattr(library, "bli_arch_query_id", None):
        processor["BLIS_ARCH_TYPE"] = str(ask())
    return {name for name in core.__cpu_dispatch__ if core.__cpu_features__[name]}, processor
