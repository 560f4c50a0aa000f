"""Appended files "must agree with the array as joined files must, and come later"
(program/growing.md).
"""

import numpy as np
from _files import Lab, days, nc
from rig import undecided, verdict

lab, wrong = Lab(), []
flagged = dict(ancillary_variables="flag")
for what, files in {
    "(a)": [
        nc(
            v=("step", [1.0, 2], dict(coordinates="time")),
            step=("step", [1.0, 2], {}),
            time=("step", *days(k, k + 0.5)[1:]),
        )
        for k in (0, 1)
    ],
    "(b)": [
        nc(
            v=("time", [1.0], flagged),
            flag=("time", np.int8([-k]), dict(_FillValue=-1)),
            time=days(k),
        )
        for k in (0, 1)
    ],
    "(c)": [
        nc(v=("time", [1.0], flagged), flag=("time", np.int8([0]), {}), time=days(0)),
        nc(v=("time", [1.0], {}), time=days(1)),
    ],
}.items():
    if not lab.imported(*files)[0]:
        undecided(f"{what} was not joined")
    out, said = lab.appended(*files)
    if not out:
        wrong.append(f"{what} {said.split(': ')[-1][:70]}")
verdict(not wrong, "; ".join(wrong) or "all three were appended")
