"""A Dataset in which only some variables have chunks is saved, and loaded, from two instants.

Promise: docs/program/xarray.md, "Each computation starts again from the stored arrays, as they are at one instant", and
the help of `tarn.save`, "A Dataset's variables are computed together".
What happens: another program gives all elements one value in each write. One `tarn.save` of a Dataset of the minimum (with
chunks) and the maximum (without) over time saves two different numbers. `.compute()` gives a minimum above the maximum.
Expected: equal values, as when both variables have chunks, or neither has.
How often: nearly every call beside a busy writer (3 of 3 runs).
Cause (read): python/tarn/_staging.py, `add_computed` runs `filling.fill` and then `made.add`, each with its own snapshot.
python/tarn/_together.py, `_loading` likewise calls `_read_into` and then Dask.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tas = tarn.save(field(0.0, 8), "tas")
chunks = tas.chunk({"time": 2})
start_writer("tas")
def gaps(low, high):
    both, found = xr.Dataset({"low": low.min("time"), "high": high.max("time")}), []
    for compute in [lambda: tarn.save(both, "range/", mode="w"), both.compute] * 4:
        try:
            result = compute()
        except tarn.Conflict:
            continue
        found.append(float((result.low - result.high).max()))
    return found
say(control=gaps(tas, tas) + gaps(chunks, chunks), mixed=gaps(chunks, tas))
""",
)
if any(seen["control"]) or not seen["control"]:
    undecided(f"with variables of one kind: {seen['control']}")
verdict(
    bool(seen["mixed"]) and not any(seen["mixed"]),
    f"minimum less maximum is 0 at every instant; saves and loads in turn gave {seen['mixed']}",
)
