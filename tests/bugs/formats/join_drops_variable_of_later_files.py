"""`tarn import FILE... --as PREFIX/` silently leaves out every variable that the first file by name lacks.

Promise: docs/program/files.md, "Loads all the data variables, and warns of any that it leaves out", and
docs/reference/files.md, "A variable that only some files have is dropped with a warning".
What happens: a product gains the variable snow in its second year. The import of all three years exits 0 and prints
nothing of snow, which is in no array. If instead a later file lacks it, the whole import fails.
Expected: snow is imported, or the import names it in a warning or an error.
How often: always (3 of 3).
Cause (read): data_variables in src/files/import.cpp lists the variables of min_element(paths) alone.
"""

# Open bug: expected to fail.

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
