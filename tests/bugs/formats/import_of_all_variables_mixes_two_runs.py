"""`tarn import STORE --as PREFIX/` takes one variable from before a store is updated and another from after it.

Promise: docs/reference/files.md, "An import also fails if its file changes while it is read."
What happens: a Zarr store holds east, height and north. While the import reads height, a model writes its next run
of east and north into the store (xarray's mode="r+"). The import exits 0 with no warning, with run 1 of east and
run 2 of north: a state that the store never had, since east was written first.
Expected: an error and no arrays, or both from one run.
How often: always. The pause only fixes the moment.
Cause (read): files::Import::all in src/files/import.cpp makes a Series for each variable in turn, and each takes its
own stamps and checks them when that variable ends. Nothing compares the files from the first variable to the last.
"""

# Open bug: expected to fail.

import numpy as np
import xarray as xr
from _changing import import_while
from rig import SCRATCH, Cluster, undecided, verdict

STORE = SCRATCH / "wind.zarr"
cluster = Cluster(3)


def field(run):
    return ("y", "x"), np.full((20, 30), float(run))


def write(run):
    for name in "east", "north":
        xr.Dataset({name: field(run)}).to_zarr(STORE, mode="r+")


def runs_in(prefix):
    return cluster.python(
        f"import tarn\nprint(*(tarn.open('{prefix}' + n).mean() for n in ('east', 'north')))"
    ).stdout.split()


height = ("t", "j", "i"), np.random.default_rng(0).random((100, 300, 300))
xr.Dataset({"east": field(1), "height": height, "north": field(1)}).to_zarr(STORE)
code, words = import_while(cluster, (STORE, "--as", "control/"), "/height/0.", lambda: None)
if code or runs_in("control/") != ["1.0", "1.0"]:
    undecided(f"the control failed: {words}")
code, words = import_while(cluster, (STORE, "--as", "wind/"), "/height/0.", lambda: write(2))
runs = runs_in("wind/")
verdict(
    not runs if code else len(set(runs)) == 1,
    f"import exited {code}; east and north are of the runs {runs}. {words}",
)
