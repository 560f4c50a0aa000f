"""`tarn import STORE --as PREFIX/` takes all its variables from one state of the store, or fails."""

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
code, words = import_while(
    cluster, (STORE, "--as", "control/"), STORE / "height/0.0.0", lambda: None
)
if code or runs_in("control/") != ["1.0", "1.0"]:
    undecided(f"the control failed: {words}")
code, words = import_while(
    cluster, (STORE, "--as", "wind/"), STORE / "height/0.0.0", lambda: write(2)
)
runs = runs_in("wind/")
verdict(
    not runs if code else len(set(runs)) == 1,
    f"import exited {code}; east and north are of the runs {runs}. {words}",
)
