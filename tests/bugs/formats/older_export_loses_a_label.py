"""A label that equals the default fill is not lost unasked from a file such as 0.4.0 exported: in no-fill mode, with no comment."""

import netCDF4
from _small_files import evaluated, is_refused, said
from rig import Cluster, verdict

with netCDF4.Dataset("old.nc", "w") as file:
    file.set_fill_off()
    file.createDimension("x", 2)
    file.createVariable("v", "f8", "x", fill_value=float("nan"))[:] = 1, 2
    file["v"].coordinates = "id"
    file.createVariable("id", "i2", "x")[:] = 5, -32767
cluster = Cluster()
words = "import", "old.nc", "--var", "v", "--as", "v"
done = cluster.tarn(*words)
if not is_refused(cluster, done, "v") or "--fill data" not in done.stderr:
    verdict(False, said(done))
cluster.tarn(*words, "--fill", "data")
labels = evaluated(cluster, "tarn.open_dataset('v').id.values.tolist()")
verdict(labels == [5, -32767], f"with --fill data, the labels are {labels}")
