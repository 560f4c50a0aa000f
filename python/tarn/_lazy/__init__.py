"""The array type that xarray computes with. It builds an expression, which C++ runs as loops."""

from tarn._lazy import functions, reductions, shapes  # Each registers NumPy's functions.
from tarn._lazy.array import MOST_IMPLICIT_BYTES, LazyArray, lazy

__all__ = ["MOST_IMPLICIT_BYTES", "LazyArray", "functions", "lazy", "reductions", "shapes"]
