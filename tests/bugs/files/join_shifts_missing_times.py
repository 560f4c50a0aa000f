"""A time that xarray has written as NaT, the least int64 with no _FillValue, stays missing when files are joined."""

import numpy as np
from _files import Lab, nc
from rig import undecided, verdict

NAT = -(2**63)


def day(number, origin):
    return nc(
        v=("time station", [[1.0, 2.0]], dict(coordinates="seen")),
        time=("time", np.int64([number]), dict(units="days since 2000-01-01")),
        seen=("time station", np.int64([[5, NAT]]), dict(units=f"minutes since {origin}")),
    )


def last_time(second_origin):
    file, said = lab.imported(day(0, "2000-01-01"), day(1, second_origin))
    return file["seen"][1, 1] if file else undecided(said)


lab = Lab()
is_missing = lambda time: time == NAT or time != time
if not is_missing(last_time("2000-01-01")):
    undecided("the control failed")
times = [last_time(origin) for origin in ("2000-01-02", "2000-01-02 00:00:30")]
verdict(all(map(is_missing, times)), f"NaT is {times} after the join")
