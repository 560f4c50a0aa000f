"""A Dask task on the cluster has its program's `xr.set_options` and `dask.config.set`."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask
chunks = tarn.save(field(0.0), "tas").chunk().data
def days(block):
    return block + (xr.DataArray([1, 1], {"day": [0, 1]}) + xr.DataArray([1, 1], {"day": [1, 2]})).size + dask.config.get("more", 0)
def both():
    mean = chunks.map_blocks(days, dtype=float).mean()
    try:
        return [float(mean.compute(scheduler="sync")), float(mean.compute())]
    except Exception:
        return ["refused"] * 2
control = both()
with xr.set_options(arithmetic_join="outer"):
    options = both()
with dask.config.set(more=10):
    say(control=control, xarray=options, dask=both())
""",
)
if seen.pop("control") != [1, 1]:
    undecided("the control failed")
verdict(
    all(here == there for here, there in seen.values()),
    f"in the program and on the cluster: {seen}",
)
