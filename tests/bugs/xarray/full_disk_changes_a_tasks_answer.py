"""One full disk of three silently changes the saved result of a Dask task that passes values through a file in its temporary folder.

Promise: docs/program/dask.md, "The same answer after any fault", where a task may write in "its temporary folder". docs/guarantees.md,
"One full disk of three stops nothing". For C++ bodies this was journal/bugs/disk-fails-a-bodys-file.md.
What happens: each task writes its row with `tofile`, and sums what `np.fromfile` reads back. Another file fills one node's disk. Tasks
still run there, NumPy doesn't report the failed flush, and `tarn.save` stores zeros for 7 to 12 of 30 rows, with no error.
A task that does notice, as with `tempfile`, fails the whole computation, though two nodes have room.
Expected: the node is passed over, and the sums are as they were before its disk filled (the control).
How often: 3 of 3 runs.
Cause (read): only a worker's own calls are watched for a disk's faults (src/process_state/ambient/own_files.cpp). Nothing watches those
of its interpreters, and serve() in python/tarn/_graphs/interpreter.py takes whatever a task gives or raises as final.
"""

# Open bug: expected to fail.

from _full_disk import cluster_with_small_disk, keep_full

from rig import undecided, verdict

SOURCE = """
import os, numpy as np, tarn, xarray as xr
def total(row):
    path = os.path.join(os.environ["TMPDIR"], f"row-{os.getpid()}")
    row.tofile(path)
    values = np.fromfile(path)
    os.remove(path)
    return values.sum()
rain = tarn.open_dataarray("rain", chunks={"time": 1})
sums = xr.apply_ufunc(total, rain, input_core_dims=[["x"]], vectorize=True, dask="parallelized", output_dtypes=[float])
print(int((tarn.save(sums, NAME).values != 100).sum()), "of 30 saved sums are wrong")
"""
GOOD = "0 of 30 saved sums are wrong"

cluster = cluster_with_small_disk("1G")
cluster.python(
    "import tarn\ntarn.create('rain', (30, 100), dims=('time', 'x'), block=(1, 100))[...] = 1"
)


def save(name: str) -> str:
    done = cluster.python(SOURCE.replace("NAME", repr(name)), limit=60)
    return done.stdout.strip() or done.stderr[-250:]


if (said := save("before")) != GOOD:
    undecided(f"with room on all disks: {said}")
keep_full(cluster)
said = save("after")
verdict(said == GOOD, f"with one full disk: {said}")
