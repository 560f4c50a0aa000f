"""Limits of the unpacked integer type give the values, or a refusal that names --limits."""

import numpy as np
from _netcdf import exported, write
from rig import Cluster, verdict

cluster = Cluster()
attrs = dict(add_offset=np.int32(32768), valid_range=np.int32([1, 1000]))
done = cluster.tarn(
    "import",
    write("a.nc", v=("x", np.int16([-32648, -32548, -32000]), attrs)),
    "--var",
    "v",
    "--as",
    "v",
)
if done.returncode:
    verdict("limits" in done.stderr, done.stderr)
got = exported(cluster, "v", "v")
verdict(got == [120, 220, 768], f"[120, 220, 768] came in as {got}")
