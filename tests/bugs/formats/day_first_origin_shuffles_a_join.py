"""Files whose time units give the day first, as in "hours since 31-01-2020", are joined in the wrong order, years apart.

Promise: docs/program/files.md, "Several files are joined in the order of their times."
What happens: three daily files count hours since 31-01-2020, 01-02-2020 and 02-02-2020. The import exits 0 with no
warning. 31 January comes last, 30 years after 1 February, and 2 February is a year after 1 February.
Likewise "days since 01-01-2000" and "days since 01-01-2001" are taken to be one minute apart.
Expected: a refusal of the units' form, as for "31/01/2020", or the values in order, 12 hours apart.
How often: always (3 of 3).
Cause (read): kForm in TimeUnits::TimeUnits (src/files/calendar.cpp) lets a zone follow a date that has no day. So
"31-01-2020" is January of the year 31, in the zone -20:20.
"""

# Open bug: expected to fail.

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
