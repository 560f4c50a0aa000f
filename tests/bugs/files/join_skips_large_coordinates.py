"""Files of different places are not joined, however large their coordinates are."""

import rig

cluster = rig.Cluster()
cluster.python(
    """
import netCDF4
for day in 0, 1, 2:
    with netCDF4.Dataset(f"{day}.nc", "w") as file:
        for name, length in ("time", 1), ("y", 6000), ("x", 6000):
            file.createDimension(name, length)
        file.createVariable("time", "f8", ("time",))[:] = day
        file["time"].units = "days since 2000-01-01"
        file.createVariable("lat", "f8", ("y", "x"), zlib=True)[:] = 50 * (day == 1)
        file.createVariable("snow", "i1", ("time", "y", "x"), zlib=True)[:] = 1
        file["snow"].coordinates = "lat"
"""
)
alike = cluster.tarn("import", "0.nc", "2.nc", "--var", "snow", "--as", "alike")
if alike.returncode:
    rig.verdict(False, f"files of one place were refused: {alike.stderr}")
done = cluster.tarn("import", "0.nc", "1.nc", "--var", "snow", "--as", "snow")
rig.verdict(
    done.returncode != 0 and 'values of the coordinate "lat"' in done.stderr,
    f"exit {done.returncode}: {done.stderr}",
)
