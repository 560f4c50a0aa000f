"""A variable of dates loses its calendar in a join, if two files spell it differently, and so its dates change.

Promise: "Times stay numbers, with their units and calendar"; of joined files, "the earliest file's are used" (program/files.md).
Happens: `noleap` and `365_day` are rightly taken to agree, and then the attribute is dropped for differing. The default is the standard
calendar, so day 36,500 after 2000 is read as 7 December 2099, and not 1 January 2100.
Expected: the calendar is kept.
How often: always.
Cause: files/series.cpp: keep_shared() spares `units`, and not `calendar`.
"""

# Open bug: expected to fail.
from _files import Lab, days, nc
from rig import verdict

files = [
    nc(v=("time", [36500.0], dict(units="days since 2000-01-01", calendar=name)), time=days(k))
    for k, name in enumerate(["noleap", "365_day"])
]
out, said = Lab().imported(*files)
calendar = out and getattr(out["v"], "calendar", "none")
verdict(
    not out or calendar in ("noleap", "365_day"),
    said or f"the joined variable's calendar is {calendar}",
)
