"""Beside a writer, the nodes export a tag whole, and of live arrays one instant or nothing."""
import numpy as np
import xarray as xr
from _lab import PYTHON, Lab, said
from rig import SCRATCH, TARN, undecided, verdict

WRITER = """
import itertools, tarn
arrays = [tarn.create(name, 1000) for name in ("pair/a", "pair/b")]
for value in itertools.count():
    for array in arrays:
        array[:] = value
    if value == 0:
        print(flush=True)
"""
(shared := SCRATCH.resolve() / "shared").mkdir()
shared.chmod(0o755)
lab = Lab(3, "--user-writes", shared)
if (line := lab.start(PYTHON, "-c", WRITER).stdout.readline()) != "\n":
    undecided(line)
lab.must(TARN, "tag", "pair/", "still")
for k, prefix in enumerate(["pair/@still", "pair/", "pair/", "pair/"]):
    done = lab.tarn("export", prefix, store := shared / f"{k}.zarr", "--on", "nodes")
    if done.returncode == 0:
        pair = xr.open_zarr(store)
        if (leads := np.unique(pair.a - pair.b).tolist()) not in ([0], [1]):
            verdict(False, f"in an export of {prefix}, one array is {leads} writes ahead")
    elif k == 0 or "export a tag" not in done.stderr or list(shared.glob(f"{k}.*")):
        verdict(False, said(done))
verdict(True, "no export mixed two instants")
