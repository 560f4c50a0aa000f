"""On a one-user cluster, a task can read a plain file as /dev/fd/N, or with O_RDONLY|O_CREAT."""

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "table").write_text("1")
done = Cluster().python(
    f"PATH = '{SCRATCH}/table'"
    + """
import os, numpy as np, tarn, xarray as xr
tarn.save(xr.DataArray(np.zeros(2), dims="x"), "a")
ways = {"control": lambda: PATH, "/dev/fd": lambda: f"/dev/fd/{os.open(PATH, 0)}", "O_CREAT": lambda: os.open(PATH, os.O_CREAT)}
for name, way in ways.items():
    try: tarn.open_dataarray("a").chunk(x=1).data.map_blocks(lambda b: b + int(open(way()).read()), meta=np.zeros(0)).compute()
    except PermissionError: print(name)
"""
)
if done.returncode or "control" in done.stdout:
    undecided(done.stdout + done.stderr[-300:])
verdict(not done.stdout, f"refused: {done.stdout}")
