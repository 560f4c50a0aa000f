"""Real values become missing, and unwritten cells become data, where NetCDF's default fill is taken one way with no question.

Promise: only "records that a variable lacks" are missing; where the default fill occurs in integers with no _FillValue, "the import fails and
names the option that settles it" (program/files.md).
Happens: (a) a byte variable is one record shorter than its unlimited dimension. Every 255 that was written becomes NaN, even with `--fill data`;
with _Unsigned, every 129. (b) A coordinate of unsigned shorts loses its 65535, even with `--fill data`. (c) Packed shorts with _Unsigned have
cells that were never written. They import as 327.69.
Expected: (a) and (b) keep the values; (c) gives NaN. A refusal without `--fill` is right too.
How often: always.
Cause: files/netcdf/reader.cpp: find() invents a _FillValue in place of masking the absent records; label_reader.cpp: decoded() ignores
Readings::fill; encoding.cpp: read_default_fill() returns early for the other sign.
"""

# Open bug: expected to fail.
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
