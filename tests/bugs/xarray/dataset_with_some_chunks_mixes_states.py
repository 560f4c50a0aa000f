"""A Dataset in which only some variables have chunks is saved, and loaded, from one instant."""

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
