"""A coordinate's limit that is not a number, such as a date, is not applied."""

from _netcdf import exported, write
from rig import Cluster, verdict

cluster = Cluster()
attrs = dict(
    units="hours since 1950-01-01",
    valid_min="2020-03-01T00:00:00.000000000",
    valid_max="2020-03-02T00:00:00.000000000",
)
file = write("a.nc", v=("time", [0.25, 0.5], {}), time=("time", [615048.0, 615072], attrs))
done = cluster.tarn("import", file, "--var", "v", "--as", "v")
if done.returncode:
    verdict(False, done.stderr)
got = exported(cluster, "v", "v"), exported(cluster, "v", "time")
verdict(got == ([0.25, 0.5], [615048, 615072]), f"values and times {got}")
