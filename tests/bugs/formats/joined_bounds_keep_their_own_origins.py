"""Time bounds that are imported as an array of their own are joined without converting each file's origin.

Promise: docs/reference/files.md, files "may differ in packing, type, format, time units", and times "are converted".
What happens: two yearly files count days since 2001 and since 2002. As CF advises, time_bnds has no units of its own.
`tarn import ... --var time_bnds` exits 0 with no warning. Its coordinate time is [15, 380], but the bounds are
[[0, 31], [0, 31]], so the second January is put in the first year. As a coordinate of tas, the same bounds are right.
Expected: [[0, 31], [365, 396]], or a refusal.
How often: always (3 of 3).
Cause (read): LabelReader (src/files/label_reader.cpp) drops time's reference to the main variable, so
units_and_calendar (calendar.cpp) finds no parent, and Series converts nothing.
"""

# Open bug: expected to fail.

from _small_files import evaluated, is_refused, netcdf, said, values_of
from rig import Cluster, undecided, verdict

cluster = Cluster()
BOUNDS = [0, 31, 365, 396]
files = [
    netcdf(
        f"{year}.nc",
        time=("time", [15.0], {"units": f"days since {year}-01-01", "bounds": "time_bnds"}),
        time_bnds=("time nv", [[0.0, 31.0]]),
        tas=("time", [280.0]),
    )
    for year in (2001, 2002)
]
control = cluster.tarn("import", *files, "--var", "tas", "--as", "tas")
if (
    evaluated(
        cluster, "tarn.open_dataset('tas', decode_times=False).time_bnds.values.ravel().tolist()"
    )
    != BOUNDS
):
    undecided(f"the control failed: {said(control)}")
done = cluster.tarn("import", *files, "--var", "time_bnds", "--as", "spans")
if done.returncode:
    verdict(is_refused(cluster, done, "spans"), said(done))
values = values_of(cluster, "spans")
verdict(
    values == BOUNDS, f"import exited 0 ({said(done)}); the bounds of two Januaries are {values}"
)
