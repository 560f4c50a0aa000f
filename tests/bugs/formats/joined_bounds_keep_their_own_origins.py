"""Time bounds that are imported as an array of their own are converted from each file's origin."""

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
