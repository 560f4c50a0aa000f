"""The array type that xarray computes with. It builds an expression, which C++ runs as loops."""

# Each of these registers some of NumPy's functions.
from tarn._lazy import calculus, einsum, functions, reductions, shapes
from tarn._lazy.array import (
    MOST_IMPLICIT_BYTES,
    LazyArray,
    is_dasks,
    is_implemented,
    lazy,
    read_together,
)

__all__ = [
    "MOST_IMPLICIT_BYTES",
    "LazyArray",
    "calculus",
    "einsum",
    "functions",
    "is_dasks",
    "is_implemented",
    "lazy",
    "read_together",
    "reductions",
    "shapes",
]
