"""Promised: "Times stay numbers, with their units and calendar"; of joined files, "the earliest
file's are used" (program/files.md).
"""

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
