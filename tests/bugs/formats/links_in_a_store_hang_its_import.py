"""`tarn import STORE --as PREFIX/` ends, though two of the store's groups have a link to their parent."""

import os

import zarr
from _small_files import listed, said
from rig import Cluster, undecided, verdict

cluster = Cluster()
store = zarr.open_group("in.zarr")
for name in "a", "b":
    store.create_group(name).array("v", [1.0, 2.0])
if (control := cluster.tarn("import", "in.zarr", "--as", "control/")).returncode:
    undecided(said(control))
for name in "a", "b":
    os.symlink("..", f"in.zarr/{name}/parent")
done = cluster.tarn("import", "in.zarr", "--as", "all/", limit=30)
verdict(len(listed(cluster, "all/")) == 2, f"exit {done.returncode}: {said(done)}")
