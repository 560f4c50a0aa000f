"""Unpacked limits on scaled floats don't blank the whole field without a word."""

import rig

cluster = rig.Cluster()
cluster.python(
    """
import netCDF4, numpy as np
with netCDF4.Dataset("t.nc", "w") as file:
    file.createDimension("x", 3)
    t = file.createVariable("t", "f4", ("x",))
    t[:] = [0, 10, 25]
    t.setncatts({"units": "K", "add_offset": 273.15, "valid_range": np.array([200.0, 350.0])})
"""
)
done = cluster.tarn("import", "t.nc", "--var", "t", "--as", "t")
if done.returncode:
    rig.verdict("--limits" in done.stderr, done.stderr)
got = cluster.python("import tarn; print(tarn.open('t')[:])").stdout
rig.verdict("273.15" in got, f"273.15, 283.15 and 298.15 K, valid from 200 to 350, are {got}")
