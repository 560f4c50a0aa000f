"""A Dask computation that runs in the program reads each chunk at another instant, so where it runs changes its answer.

Promise: docs/program/xarray.md, "Each computation starts again from the stored arrays, as they are at one instant".
docs/guarantees.md, promise 4. docs/program/dask.md says that `scheduler="threads"`, `dask.array.store` and writes with
`compute=False` work in your program, and not that they lose the instant.
What happens: another program gives all elements one value in each write. Each of those three gives an array that holds
several values, which the stored one never did.
Expected: one value, as `.compute()` gives, or a Conflict.
How often: nearly every call beside a busy writer (3 of 3 runs).
Cause (read): `Read.__call__` in python/tarn/_graphs/boxes.py takes a snapshot for each chunk.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask.array
tarn.save(field(times=60), "tas")
start_writer("tas")
tas = tarn.open_dataarray("tas", chunks={"time": 1})
def stored():
    dask.array.store(tas.data, out := np.zeros(tas.shape))
    return out
def written():
    tas.to_dataset().to_zarr("tas.zarr", mode="w", compute=False).compute()
    return xr.open_zarr("tas.zarr").tas.values
def most_values(compute):
    counts = [1]
    for _ in range(5):
        try:
            counts.append(len(np.unique(compute())))
        except tarn.Conflict:
            pass
    return max(counts)
say(control=most_values(tas.compute), threads=most_values(lambda: tas.compute(scheduler="threads")),
    store=most_values(stored), to_zarr=most_values(written))
""",
)
if seen.pop("control") != 1:
    undecided("the control mixed states")
verdict(
    set(seen.values()) == {1},
    f"the array held one value at every instant, and the results hold so many: {seen}",
)
