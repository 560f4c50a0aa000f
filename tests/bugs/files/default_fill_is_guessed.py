"""Only "records that a variable lacks" are missing; where the default fill occurs in integers with
no _FillValue, "the import fails and names the option that settles it" (program/files.md).
"""

import netCDF4
import numpy as np
from _files import Lab, NAN, close, nc
from rig import verdict

lab, wrong = Lab(), []
with netCDF4.Dataset("a.nc", "w") as file:
    file.createDimension("time", None)
    file.createDimension("x", 3)
    file.createVariable("ahead", "f4", "time")[:4] = 1
    file.createVariable("counts", "u1", "time")[:3] = [0, 255, 7]
    file.createVariable("levels", "i1", "time")[:3] = np.uint8([128, 129, 130]).view("i1")
    file.createVariable("packed", "i2", "x")[:2] = [100, 200]
    file["levels"]._Unsigned = file["packed"]._Unsigned = "true"
    file["packed"].scale_factor = np.float32(0.01)


def check(what, file, var, look, expected, *options):
    out, said = lab.imported(file, var=var, options=options)
    if not (close(out[look][:], expected) if out else not options):
        wrong.append(
            f"{what} {np.round(out[look][:].astype(float), 2).tolist() if out else said}, not {expected}"
        )


check("(a)", "a.nc", "counts", "v", [0, 255, 7, NAN], "--fill", "data")
check("(a)", "a.nc", "levels", "v", [128, 129, 130, NAN])
check(
    "(b)",
    nc(v=("code", [1.0, 2], {}), code=("code", np.uint16([0, 65535]), {})),
    "v",
    "code",
    [0, 65535],
    "--fill",
    "data",
)
check("(c)", "a.nc", "packed", "v", [1, 2, NAN])
verdict(not wrong, "; ".join(wrong) or "each was right or refused")
