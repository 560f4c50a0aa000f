"""A replacement by a result that Python computed keeps another program's write, whatever the program did in between."""

from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
seen = script(
    cluster,
    """
lost = []
for k, trigger in enumerate([
    "tarn.open(n)[1, 1, 1] = 1",
    "tarn.open(n).compare_exchange((1, 1, 1), 7, 8)",
    "try: tarn.create(n, (3,), 'f8')\\nexcept tarn.Error: pass",
    "r = r.cumulative_integrate('time', 'D')",
    "r = xr.open_dataarray(n, engine='tarn').real",
]):
    tarn.save(field(), n := f"a{k}")
    r = xr.apply_ufunc(lambda x: np.asarray(x) + 1, tarn.open_dataarray(n))
    exec(trigger)
    elsewhere(f"tarn.open('{n}')[0, 0, 0] = 99")
    try:
        tarn.save(r, n, mode="w")
        if tarn.open(n)[...].max() < 40: lost.append(trigger)
    except tarn.Conflict:
        pass
say(lost=lost)
""",
)["lost"]
verdict(not seen, f"the write was lost after {len(seen)}: {seen}")
