"""Promised: "Text, such as the names of stations, stays text" (program/files.md)."""

import netCDF4
import numpy as np
from _files import Lab, days, nc
from rig import undecided, verdict

lab, wrong = Lab(), []
names = np.frombuffer("TromsøBergen".encode("latin-1"), "S1").reshape(2, 6)
file = nc(
    "NETCDF3_CLASSIC",
    v=("s", [1.0, 2], dict(coordinates="name")),
    name=("s n", names, dict(_Encoding="iso-8859-1")),
)
if list(netCDF4.Dataset(file)["name"][:]) != ["Tromsø", "Bergen"]:
    undecided("netCDF4 can't read the original")
out, said = lab.imported(file)
try:
    if out and not said and list(out["name"][:]) != ["Tromsø", "Bergen"]:
        wrong.append(f"(a) the names are {out['name'][:]}")
except UnicodeDecodeError:
    wrong.append("(a) reading the export raises UnicodeDecodeError")

out, said = lab.imported(
    *[
        nc(
            v=("time", np.ones(3), dict(ancillary_variables="qc")),
            qc=("time", np.array(list("114"), "S1"), {}),
            time=days(k, k + 1, k + 2),
        )
        for k in (0, 3)
    ]
)
if out and not said and out["qc"].dimensions[:1] != ("time",):
    wrong.append(f"(b) the flags of six times are the one word '{out['qc'][...]}'")

with netCDF4.Dataset("c.nc", "w") as file:
    file.createDimension("s", 2)
    file.createDimension("n", None)
    file.createVariable("name", "S1", ("s", "n"))
    file.createVariable("v", "f4", "s")[:] = 1
    file["v"].coordinates = "name"
if (
    lab.tarn("import", "c.nc", "--var", "v", "--as", "c").returncode == 0
    and (done := lab.tarn("export", "c", "out.nc")).returncode
):
    wrong.append(f"(c) {done.stderr.split(': ')[-1]}")
verdict(not wrong, "; ".join(wrong) or "each was right, refused or warned of")
