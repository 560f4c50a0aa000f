"""A Dask computation that runs in the program reads all its chunks at one instant."""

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
