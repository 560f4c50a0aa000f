"""An append compares stations' names, even if they are too large to keep."""

import netCDF4
import numpy as np
from rig import Cluster, undecided, verdict

for day, town in enumerate(["Oslo", "Oslo", "Rome"]):
    with netCDF4.Dataset(f"{day}.nc", "w") as file:
        for name, length in ("time", 1), ("station", 4200), ("letters", 2**16):
            file.createDimension(name, length)
        file.createVariable("time", "f8", ("time",))[:] = day
        file["time"].units = "days since 2000-01-01"
        towns = np.array(["Bodø ".encode()] * 4199 + [town.encode()], "S8")
        file.createVariable("town", "S1", ("station", "letters"), zlib=True)[:, :8] = towns[
            :, None
        ].view("S1")
        file.createVariable("snow", "i1", ("time", "station"))[:] = 1
        file["snow"].coordinates = "town"
cluster = Cluster()
first = cluster.tarn("import", "--append", "0.nc", "--var", "snow", "--as", "snow")
if "was not kept" not in first.stderr:
    undecided(first.stderr)
done = cluster.python(
    """
import netCDF4, tarn
for day in 1, 2:
    print(len(tarn.open("snow").append(netCDF4.Dataset(f"{day}.nc")["snow"], {"time": [day]})))
"""
)
last = cluster.tarn("import", "--append", "2.nc", "--var", "snow", "--as", "snow")
are_refused = all('values of the coordinate "town"' in one.stderr for one in (done, last))
verdict(done.stdout == "2\n" and are_refused, f"{done.stdout} {done.stderr[-150:]} {last.stderr}")
