"""One `xr.load_dataset(prefix, engine="tarn")` gives variables of one instant."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import xarray as xr
for name in "uvw":
    tarn.create("wind/" + name, 2000000, dims=("x",), block=[10000])[1:] = np.random.rand(1999999)
start('''
arrays = [tarn.open("wind/" + name) for name in "uvw"]
for k in range(1, 100000):
    for a in arrays:
        a[0] = k
    if k == 1: print(flush=True)
''')
def wrong(load, times):
    count = 0
    for _ in range(times):
        try:
            wind = load()
            count += not wind.u.values[0] >= wind.v.values[0] >= wind.w.values[0] >= wind.u.values[0] - 1
        except tarn.Conflict:
            pass
    return count
say(control=wrong(lambda: tarn.open_dataset("wind/").load(), 10), engine=wrong(lambda: xr.load_dataset("wind/", engine="tarn"), 40))
""",
)
if seen["control"]:
    undecided("the control failed")
verdict(not seen["engine"], f"{seen['engine']} of 40 loads gave a state that never was")
