"""`tarn import FILE... --as PREFIX/` silently loses a variable that a hybrid level's formula names, such as PS.

Promise: docs/program/files.md, "Loads all the data variables, and warns of any that it leaves out."
What happens: two files hold the surface fields PS and TS, and the model's usual static lev, hyam and hybm, with
lev:formula_terms = "a: hyam b: hybm ps: PS", as CAM's files of surface fields do. The import exits 0, and warns only
that hyam has no times. PS is neither an array nor a coordinate of one, and is never mentioned.
Expected: the array PREFIX/PS, as without formula_terms, or at least a warning that names it.
How often: always (3 of 3).
Cause (read): data_variables in src/files/import.cpp counts PS as kept with hyam, and then leaves hyam out.
"""

# Open bug: expected to fail.

from _small_files import DAYS, listed, netcdf, said
from rig import Cluster, undecided, verdict

cluster = Cluster()


def imported(name, formula):
    files = [
        netcdf(
            f"{name}{day}.nc",
            time=("time", [float(day)], DAYS),
            lev=("lev", [500.0, 850.0], formula),
            hyam=("lev", [0.1, 0.0]),
            hybm=("lev", [0.4, 0.85]),
            PS=("time x", [[101300.0, 99000.0]]),
            TS=("time x", [[280.0, 281.0]]),
        )
        for day in range(2)
    ]
    return cluster.tarn("import", *files, "--as", f"{name}/")


control = imported("plain", {})
if "plain/PS" not in listed(cluster, "plain/"):
    undecided(f"the control failed: {said(control)}")
done = imported("cam", {"formula_terms": "a: hyam b: hybm ps: PS"})
arrays = listed(cluster, "cam/")
verdict(
    "cam/PS" in arrays or '"PS"' in done.stderr,
    f"import exited {done.returncode}, made {arrays}, and warned: {done.stderr}",
)
