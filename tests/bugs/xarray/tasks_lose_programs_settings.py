"""A Dask task on the cluster has its program's environment."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
tas = tarn.save(field(5.0), "tas").chunk({"time": 1})
def warmed(x): return x + float(os.environ.get("WARMING", 0))
result = xr.apply_ufunc(warmed, tas, dask="parallelized", output_dtypes=[float])
here = float(result.mean().compute(scheduler="threads"))
try:
    there = float(tarn.save(result, "warmed").mean())
except Exception as error:
    there = repr(error)
say(here=here, there=there)
""",
    env={"WARMING": "2"},
)
if seen["here"] != 7:
    undecided(str(seen))
verdict(
    seen["there"] == 7 or "WARMING" in str(seen["there"]),
    f"with WARMING=2, Dask's threads give {seen['here']}, and the cluster saves {seen['there']}",
)
