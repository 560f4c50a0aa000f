"""To fill a missing label takes no memory in Python for the whole array."""

import os

from rig import Cluster, undecided, verdict

cluster = Cluster()
done = cluster.run(
    os.environ.get("PYTHON", "/usr/bin/python3"),
    "-c",
    """
import resource
import numpy as np, pandas as pd, tarn

days = pd.date_range("2001-01-01", periods=3650)
tarn.create("tas", (days.size, 721, 1440), "float32", dims=("time", "lat", "lon"))[:, 0, 0] = np.arange(days.size)
tas = tarn.open_dataarray("tas").assign_coords(time=days)
work = {
    "reindex": lambda a: a.reindex(time=days),
    "resample": lambda a: a.resample(time="MS").mean(),
}
for one in work.values():  # Whatever these import or start is not counted.
    one(tas[:70, :2, :2].drop_isel(time=range(31, 59))).values
held = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (held + (900 << 20),) * 2)
series = tas[:, 0, 0].compute().astype(float)
for gap in ([], range(31, 59)):
    for name, one in work.items():
        try:
            got = one(tas.drop_isel(time=np.array(gap, int)))[:, 0, 0].values
            said = "ok" if np.allclose(got, one(series.drop_isel(time=np.array(gap, int))), equal_nan=True) else "wrong"
        except MemoryError:
            said = "MemoryError"
        print(f"{'gap' if gap else 'whole'}:{name}:{said}")
""",
)
said = done.stdout.split()
if done.returncode or said[:2] != ["whole:reindex:ok", "whole:resample:ok"]:
    undecided(f"the control failed: {said} {done.stderr[-300:]}")
verdict(all(one.endswith(":ok") for one in said), f"with 900 MiB to spare in Python: {said[2:]}")
