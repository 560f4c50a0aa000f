"""A backup that is made while the array grows exits 0, says nothing, and has no time coordinate.

Promise: other programs "see the new data, length and coordinates all at once, or not at all" (program/growing.md), and an export is one
snapshot, or fails (program/files.md).
Happens: the coordinates are over 32 KiB. The export describes the array, an append then replaces and removes its `.coordinates/` array, and the
export reads the newer coordinates in their place. The times are now one too many for the length that it knows, so they are dropped as not
fitting. The file has the values and no dates, and with `--overwrite` it has replaced a good backup.
Expected: every export that succeeds has its times.
How often: 5 of 22 exports beside constant appends, with 8 MB of coordinates. It grows with their size.
Cause: files/labels/stored.cpp: stored_field() falls back on a newer description, and load() keeps the older extents.
"""

# Open bug: expected to fail.
import time

import numpy as np
from _files import Lab, days, nc
from rig import SCRATCH, undecided, verdict

lab = Lab(3, "--threads", 1, "--memory", "512M")
lat = np.random.default_rng(0).random((1000, 1000))
first = nc(
    v=("time y x", np.ones((1, 1000, 1000), "i1"), dict(coordinates="lat")),
    time=days(0),
    lat=("y x", lat, {}),
)
lab.ok("import", "--append", first, "--var", "v", "--as", "sst")
feed = lab.start(
    "/usr/bin/python3",
    "-c",
    """
import numpy as np, tarn
sst = tarn.open("sst")
for day in range(1, 120):
    sst = sst.append(np.ones((1, 1000, 1000), "i1"), coords={"time": [day]})""",
)
good, end = 0, time.time() + 70
while feed.poll() is None and time.time() < end:
    done = lab.tarn("export", "sst", "backup.zarr", "--overwrite")
    if done.returncode == 0 and not (SCRATCH / "backup.zarr/time").exists():
        verdict(
            False,
            f"after {good} good backups, one exited 0 with no time coordinate, and said {done.stderr!r}",
        )
    good += done.returncode == 0
if feed.poll():
    undecided(f"the appends failed: {feed.stderr.read()[-300:]}")
verdict(good > 0, f"all {good} backups had their times")
