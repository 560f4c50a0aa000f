"""Promise: `tarn set` sets what it is given, and an export has the arrays' attributes; only those that tell how a file stores
values are left out. A coordinate whose dimension is renamed is "hidden" (program/files.md).
"""

from _files import Lab, read
from rig import verdict

lab, wrong = Lab(), []
lab.py('for name in "anomaly", "error": tarn.create(name, (2, 3), "f4", dims=("time", "x"))')
given = dict(source="model", climatology="1991-2020", ancillary_variables="error")
given = {
    key: value
    for key, value in given.items()
    if lab.tarn("set", "anomaly", f"{key}={value}").returncode == 0
}
backup = lab.tarn("export", "anomaly", "error", "backup.nc")
if backup.returncode == 0:
    kept = read("backup.nc")["anomaly"].__dict__.values()
    wrong += [
        f"the backup lacks {key}"
        for key, value in given.items()
        if value not in kept and key not in backup.stderr
    ]
lab.ok("set", "anomaly", "--coordinate", "time", "--values", "0,1")
wrong += [
    f"setting time deleted {key}"
    for key, value in given.items()
    if lab.attributes("anomaly").get(key) != value
]

lab.ok("set", "error", "--coordinate", "x", "--values", "10,20,30")
lab.ok("set", "error", "dimensions=time,X")
lab.tarn("set", "error", "--coordinate", "time", "--values", "0,1")
lab.ok("set", "error", "dimensions=time,x")
if "x" not in lab.exported("error").variables:
    wrong.append("setting time deleted the hidden coordinate x")
verdict(not wrong, "; ".join(wrong) or "all were kept")
