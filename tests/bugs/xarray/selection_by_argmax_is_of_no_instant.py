"""Beside a writer, a selection by `argmax` or `idxmax` gives the maximum, or raises Conflict."""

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
