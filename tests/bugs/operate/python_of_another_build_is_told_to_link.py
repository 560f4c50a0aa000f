"""Python from another build of the same commit computes on a cluster, or is told what to install."""

import re
import shutil

from rig import BIN, SCRATCH, Cluster, must, undecided, verdict

cluster = Cluster()
copy = SCRATCH / "other"
shutil.copytree(
    BIN.parent / "lib", copy / "lib", symlinks=True, ignore=shutil.ignore_patterns("*.a")
)
(copy / "bin").symlink_to(BIN)
source = """
import numpy as np, tarn, xarray as xr
try:
    print(float(tarn.save(xr.DataArray(np.arange(5.0), dims="x"), "a", mode="w").mean()))
except tarn.Error as error:
    print(error)
"""
# A build folder's module would otherwise load the libraries that it was built beside.
env = {"PYTHONPATH": str(copy / "lib/python"), "LD_LIBRARY_PATH": str(copy / "lib")}
control = cluster.python(source, env=env)
if control.stdout.strip() != "2.0":
    undecided(f"the unchanged copy failed: {control.stdout} {control.stderr[-300:]}")
for library in [*copy.glob("lib/libtarn*.so"), *copy.glob("lib/python/tarn/*.so")]:
    if found := re.search(r"Build ID: (\w+)", must("readelf", "-n", library)):
        old, content = bytes.fromhex(found[1]), library.read_bytes()
        library.unlink()
        library.write_bytes(content.replace(old, old[::-1]))
done = cluster.python(source, env=env)
said = (done.stdout or done.stderr[-300:]).strip()
verdict(said == "2.0" or bool(re.search(r"wheel|package|install", said)), said)
