"""Promise: "Only the array's owner and the operator may run" `tarn set`, each command is atomic, and an array keeps its coordinates
(docs/program/files.md); "an imported array's coordinates are shared along with it" (docs/operate/users.md).
"""


from _lab import PYTHON, Lab, User
from rig import TARN, must, undecided, verdict

must(
    PYTHON,
    "-c",
    """
import netCDF4, numpy as np
with netCDF4.Dataset("in.nc", "w") as f:
    f.createDimension("y", 100), f.createDimension("x", 100)
    for name in ("lat", "lon"):
        f.createVariable(name, "f8", ("y", "x"))[...] = np.random.default_rng(1).uniform(0, 90, (100, 100))
    sst = f.createVariable("sst", "f4", ("y", "x"))
    sst.coordinates = "lat lon"
    sst[...] = 1
""",
)
lab = Lab()
ann = lab.user("ann")


def exported(user: User, array: str) -> list[str]:
    user.must(TARN, "export", array, "out.nc", "--overwrite")
    return must(
        PYTHON, "-c", "import netCDF4; print(*sorted(netCDF4.Dataset('out.nc').variables))"
    ).split()


def edited_by(editor: User, array: str) -> tuple[list[str], list[str]]:
    ann.must(TARN, "import", "in.nc", "--var", "sst", "--as", array)
    editor.tarn("set", array, "--coordinate", "lat", "units=degrees_north")
    hers = exported(ann, array)
    ann.tarn("set", array, "--coordinate", "depth", "--values", 5)
    return hers, exported(lab, array)


def whole(names: list[str]) -> bool:
    return "lat" in names and "lon" in names


if not all(map(whole, control := edited_by(ann, "control/sst"))):
    undecided(f"the control lost coordinates: {control}")
hers, later = edited_by(lab, "ann/sst")
verdict(
    whole(hers) and whole(later),
    f"after the operator's `tarn set`, Ann's export has {hers}; after her own next `tarn set`, the operator's has {later}",
)
