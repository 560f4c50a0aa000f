"""Time bounds that are joined as an array are converted, whatever their name and the order of their axes."""

from _small_files import is_refused, netcdf, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()


def last_bound(name, owner, dimensions, bounds):
    files = []
    for year in 2000, 2001:
        times = {
            one: ("time", [0.5], {"units": f"days since {year}-01-01"}) for one in ("time", "valid")
        }
        times[owner][2]["bounds"] = "period"
        files.append(netcdf(f"{name}{year}.nc", **times, period=(dimensions, bounds)))
    done = cluster.tarn("import", *files, "--var", "period", "--as", name)
    return "refused" if is_refused(cluster, done, name) else values_of(cluster, name)[-1]


if (control := last_bound("control", "time", "time nv", [[0.0, 1.0]])) != 367:
    undecided(f"the control gave {control}")
seen = {
    "of another time": last_bound("other", "valid", "time nv", [[0.0, 1.0]]),
    "(nv, time)": last_bound("turned", "time", "nv time", [[0.0], [1.0]]),
}
verdict(set(seen.values()) <= {367, "refused"}, f"the last bound should be 367: {seen}")
