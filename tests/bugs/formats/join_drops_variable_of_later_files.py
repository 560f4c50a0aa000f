"""`tarn import FILE... --as PREFIX/` imports or names a variable that the first file lacks."""

from _small_files import DAYS, listed, netcdf, said
from rig import Cluster, undecided, verdict

cluster = Cluster()
for year in range(3):
    snow = {"snow": ("time", [5.0])} if year else {}
    netcdf(f"y{year}.nc", time=("time", [365.0 * year], DAYS), rain=("time", [1.0]), **snow)
control = cluster.tarn("import", "y1.nc", "y2.nc", "--as", "two/")
if listed(cluster, "two/") != ["two/rain", "two/snow"]:
    undecided(f"the control failed: {said(control)}")
done = cluster.tarn("import", "y0.nc", "y1.nc", "y2.nc", "--as", "all/")
verdict(
    "all/snow" in listed(cluster, "all/") or "snow" in done.stderr,
    f"import exited {done.returncode} and said: {said(done)}; the arrays are {listed(cluster, 'all/')}",
)
