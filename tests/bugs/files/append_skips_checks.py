"""Appended files "must agree with the array as joined files must, and come later", a day can't be
added twice, and a time that the array's types would round is an error (program/growing.md).
Times must increase, differing attributes are dropped, and a variable that only some files have
is dropped with a warning (program/files.md).
"""

import numpy as np
from _files import Lab, days, nc
from rig import verdict

lab, wrong = Lab(), []
out, _ = lab.appended(
    nc(v=("time", [3.0, 2, 1], {}), time=days(3, 2, 1)),
    nc(v=("time", [2.0, 3], {}), time=days(2, 3)),
)
if out:
    wrong.append(f"(a) the times are {out['time'][:].tolist()}")

lab.appended(
    nc(
        v=("time", [1.0], {}),
        time=("time", np.float32([1_700_000_000]), dict(units="seconds since 1970-01-01")),
    )
)
if (
    lab.python(
        'import tarn; tarn.open("v").append([2.0], coords={"time": [1_700_003_660]})'
    ).returncode
    == 0
):
    if (kept := int(lab.exported("v")["time"][1])) != 1_700_003_660:
        wrong.append(f"(b) the time 1700003660 was saved as {kept}")

out, said = lab.appended(
    *[
        nc(v=("time", [1.0], dict(cell_methods=f"time: {how}")), time=days(k))
        for k, how in enumerate(["mean", "maximum"])
    ]
)
if out and not said and "cell_methods" in out["v"].ncattrs():
    wrong.append(f"(c) means and maxima are '{out['v'].cell_methods}'")

out, said = lab.appended(
    nc(v=("time", [1.0], {}), time=days(0)),
    nc(v=("time", [1.0], {}), time=days(1, bounds="edges"), edges=("time nv", [[0.5, 1.5]], {})),
)
if out and not said and "edges" not in out.variables:
    wrong.append("(d) bounds were dropped in silence")

lab.py('tarn.create("daily", (1,), dims=("time",), growing=True)')
lab.ok("set", "daily", "--coordinate", "time", "--values", "20260101")
if (
    lab.python(
        'import tarn; tarn.open("daily").append([2.0], coords={"time": [20260101]})'
    ).returncode
    == 0
):
    wrong.append("(e) 20260101 was added twice")
verdict(not wrong, "; ".join(wrong) or "each was right, refused or warned of")
