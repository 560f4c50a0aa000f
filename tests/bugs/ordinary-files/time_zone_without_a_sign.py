"""Files whose time units end in the zone "0:00" are joined, as UDUNITS reads them."""

from _netcdf import exported, write
from rig import Cluster, verdict

cluster = Cluster()
files = [
    write(
        f"{day}.nc",
        v=("time", [1.0 * day], {}),
        time=("time", [60.0], dict(units=f"seconds since 2019-01-0{day} 00:00:00 0:00")),
    )
    for day in (1, 2)
]
done = cluster.tarn("import", *files, "--var", "v", "--as", "v")
if done.returncode:
    verdict(False, done.stderr)
got = exported(cluster, "v", "time")
verdict(got == [60, 86460], f"times {got}")
