"""A task that looks for a file in `tempfile.gettempdir()` finds the one that its program put there, or raises."""

from _tasks import check

check(
    """
import dask, tempfile
os.environ["TMPDIR"] = tempfile.tempdir = os.getcwd()
open("mask.nc", "w").close()
def has_mask(): return os.path.exists(os.path.join(tempfile.gettempdir(), "mask.nc"))
try:
    there = dask.delayed(has_mask)().compute(scheduler=tarn.scheduler)
except (PermissionError, tarn.Error):
    right("refused")
(right if there == has_mask() else bug)(f"the task found the mask: {there}")
"""
)
