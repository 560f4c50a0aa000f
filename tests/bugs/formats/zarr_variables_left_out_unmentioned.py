"""`tarn import STORE --as PREFIX/` imports or names each array that the store lists or holds."""

import os
import shutil

import xarray as xr
import zarr
from _small_files import listed
from rig import SCRATCH, Cluster, undecided, verdict

cluster = Cluster()


def is_told(name, change):
    store = SCRATCH / f"{name}.zarr"
    xr.Dataset({"tas": ("x", [1.0, 2.0]), "wind": ("x", [3.0, 4.0])}).to_zarr(store)
    wanted = change(store) or "wind"
    done = cluster.tarn("import", store, "--as", f"{name}/")
    return wanted in done.stderr + " ".join(listed(cluster, f"{name}/"))


def link(store):
    shutil.move(store / "wind", f"{store}.disk")
    os.symlink(f"{store}.disk", store / "wind")


def unmount(store):
    link(store)
    shutil.rmtree(f"{store}.disk")


def add_below(store):
    zarr.open_array(str(store / "ocean/salt"), shape=2)[:] = 35
    return "salt"


if not is_told("control", link):
    undecided("a linked array was left out")
seen = {
    "link to an absent disk": is_told("gone", unmount),
    "lost .zarray, listed in .zmetadata": is_told(
        "lost", lambda store: os.remove(store / "wind/.zarray")
    ),
    "in a folder with no .zgroup": is_told("below", add_below),
}
verdict(all(seen.values()), f"whether the array was imported or named: {seen}")
