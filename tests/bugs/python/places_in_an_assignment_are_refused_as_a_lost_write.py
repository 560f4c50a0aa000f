"""A value that is read from an array may be the index of an assignment to one of the program's own."""

import os

from rig import SCRATCH, Cluster, undecided, verdict

(SCRATCH / "script.py").write_text(
    """
import numpy as np, tarn
a = tarn.create("a", (2, 3), "int64"); a[...] = [[0, 1, 2], [2, 2, 0]]
def control():
    out = np.zeros(3)
    out[a[0]] = 1
    return out
def mask():
    places = a[0]
    out = np.zeros(3)
    out[places] = 1
    return out
def histogram():
    counts = [0, 0, 0]
    for i in range(3):
        kind = a[1, i]
        counts[kind] += 1
    return counts
def write_at_stored_place(b=a):
    row = a[0, 1]
    b[row] = 1
def source_first():
    np.copyto(src=a[0], dst=(out := np.zeros(3)))
    return out
def named_target():
    np.fill_diagonal(out := a[...], 0)
    return out
for way in control, mask, histogram, write_at_stored_place, source_first, named_target:
    try: way()
    except TypeError: print(way.__name__)
"""
)
done = Cluster().run(os.environ.get("PYTHON", "/usr/bin/python3"), "script.py")
if done.returncode or "control" in done.stdout:
    undecided((done.stdout + done.stderr)[-300:])
verdict(not done.stdout, f"refused: {done.stdout.split()}")
