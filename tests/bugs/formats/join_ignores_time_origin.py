"""Files whose times have plain units, and their origin in `time_origin` as Ferret writes it, are joined in the wrong order."""

from _small_files import netcdf, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def joined(name, attributes):
    files = [
        netcdf(f"{name}{day}.nc", time=("time", hours, attributes(day)), v=("time", values))
        for day, hours, values in ((1, [12.0, 18.0], [1.0, 2.0]), (2, [0.0, 6.0], [3.0, 4.0]))
    ]
    refused = cluster.tarn("import", *files, "--var", "v", "--as", name).returncode
    return "refused" if refused else values_of(cluster, name)


if joined("control", lambda day: {"units": f"hours since 2000-01-0{day}"}) != [1, 2, 3, 4]:
    undecided("the control failed")
got = joined(
    "ferret", lambda day: {"units": "hours", "time_origin": f"0{day}-JAN-2000", "axis": "T"}
)
verdict(
    got in ("refused", [1, 2, 3, 4]),
    f"the values in order of time are 1 to 4, and the array has {got}",
)
