"""Files whose time units give the day first, as in "hours since 31-01-2020", are refused or joined in order."""

from _small_files import evaluated, is_refused, netcdf, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def joined(name, origins):
    files = [
        netcdf(
            f"{name}{k}.nc",
            time=("time", [0.0, 12.0], {"units": f"hours since {origin}"}),
            v=("time", [2.0 * k, 2.0 * k + 1]),
        )
        for k, origin in enumerate(origins)
    ]
    return cluster.tarn("import", *files, "--var", "v", "--as", name)


def contents(name):
    return values_of(cluster, name), evaluated(
        cluster, f"tarn.open_dataset({name!r}, decode_times=False).time.values.tolist()"
    )


RIGHT = [0, 1, 2, 3, 4, 5], [0, 12, 24, 36, 48, 60]
control = joined("iso", ["2020-01-31", "2020-02-01", "2020-02-02"])
if control.returncode or contents("iso") != RIGHT:
    undecided(f"the control failed: {said(control)}")
done = joined("dmy", ["31-01-2020", "01-02-2020", "02-02-2020"])
if done.returncode:
    verdict(is_refused(cluster, done, "dmy"), said(done))
values, hours = contents("dmy")
verdict(
    (values, hours) == RIGHT,
    f"import exited 0; the values 0 to 5 became {values}, at the hours {hours}",
)
