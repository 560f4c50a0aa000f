"""`tarn import FILE... --as PREFIX/` imports or names a variable that only a hybrid level's formula names."""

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
