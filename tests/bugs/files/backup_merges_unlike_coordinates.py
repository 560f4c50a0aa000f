"""Promised: "Arrays in one file must agree ... in each coordinate", and an import restores an
export (program/files.md).
"""

import numpy as np
from _files import Lab, days, nc
from rig import verdict

lab, wrong = Lab(), []
ones = np.ones(2)


def check(what, first, second, look):
    """Backs both up in one file, and compares the second with what is restored."""
    lab.ok("rm", "--force", "a", "b")
    lab.ok("import", first, "--var", "v", "--as", "a")
    lab.ok("import", second, "--var", "v", "--as", "b")
    done = lab.tarn("export", "a", "b", "backup.nc", "--overwrite")
    if done.returncode or done.stderr:
        return
    before, after = look(lab.exported("b"), "b"), look(lab.imported("backup.nc", var="b")[0], "v")
    if before != after:
        wrong.append(f"{what}: {before} came back as {after}")


zones = [
    nc(v=("x", ones, dict(grid_mapping="crs")), crs=("", 0, dict(crs_wkt=f"UTM {zone}N")))
    for zone in (32, 33)
]
check("the projection", *zones, lambda file, v: file[file[v].grid_mapping].crs_wkt)
instants = nc(v=("time", ones, {}), time=days(0.5, 1.5))
means = nc(
    v=("time", ones, {}),
    time=days(0.5, 1.5, bounds="edges"),
    edges=("time nv", [[0.0, 1], [1, 2]], {}),
)
check("bounds", instants, means, lambda file, v: len(file.variables) == 3)
check("a time axis", instants, nc(v=("time", ones, {})), lambda file, v: len(file.variables) > 1)
check(
    "file attributes",
    nc(about=dict(source="A", license="free"), v=("x", ones, {})),
    nc(about=dict(source="B"), v=("x", ones, {})),
    lambda file, v: file.__dict__,
)
verdict(not wrong, "; ".join(wrong) or "each was restored, refused or warned of")
