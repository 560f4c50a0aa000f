"""`a.isel(time=a.argmax("time"))` gives values that were the maximum at no instant, if another program is writing.

Promise: docs/program/xarray.md, "An operation only records what to compute", and each computation sees the arrays "as they are at
one instant". docs/guarantees.md, promise 2. docs/reference/xarray.md excuses it: a computed indexer "is read at once".
What happens: each write of another program moves a peak of 100 to another time, so the maximum is always 100. The one expression
above, and `a.sel(time=a.idxmax("time"))`, often give 0.
Expected: 100, as `a.max("time")` gives, or a Conflict.
How often: 3 of 3 runs.
Cause (read): `_known` in python/tarn/_indexers.py reads the places in one snapshot. The selection doesn't remember that, and reads
the values in another.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import xarray as xr
tarn.save(xr.DataArray(np.zeros((50, 4)), dims=("time", "x"), coords={"time": np.arange(50)}), "wind")
start('''
a = tarn.open("wind")
for k in range(20000):
    values = np.zeros(a.shape)
    values[k % 50] = 100
    a[...] = values
    if k == 0: print(flush=True)
    time.sleep(0.003)
''')
a = tarn.open_dataarray("wind")
def wrong(compute):
    count = 0
    for _ in range(20):
        try:
            count += bool((compute().values != 100).any())
        except tarn.Conflict:
            pass
    return count
say(control=wrong(lambda: a.max("time")), argmax=wrong(lambda: a.isel(time=a.argmax("time"))),
    idxmax=wrong(lambda: a.sel(time=a.idxmax("time"))))
""",
)
if seen.pop("control"):
    undecided("the control failed")
verdict(
    not any(seen.values()), f"of 20 results, so many were not the maximum of any instant: {seen}"
)
