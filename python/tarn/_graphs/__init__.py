"""Runs Dask's graphs on the cluster. This package translates them: C++ cuts, places and runs them.

It needs Dask, so it is imported only when an array has chunks.
"""

from tarn._graphs.boxes import chunked, reading_too
from tarn._graphs.filling import Filling
from tarn._graphs.local_graphs import formulas_staged
from tarn._graphs.scheduling import reads_cluster, scheduler, wrap_dask

wrap_dask()

__all__ = ["Filling", "chunked", "formulas_staged", "reading_too", "reads_cluster", "scheduler"]
