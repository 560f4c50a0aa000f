"""Files are joined "whatever their order on the command line", different grid mappings are
refused, and the functions throw tarn::Error (program/files.md, program/errors.md).
"""

from _files import Lab, days, nc
from rig import verdict

lab, wrong = Lab(), []
named = dict(coordinates="expver")
files = [
    nc(v=("time", [1.0, 2], named), time=days(0, 1), expver=("time", [1, 5], {})),
    nc(v=("time", [3.0], named), time=days(2), expver=("", 5, {})),
]
if len({lab.imported(*order)[0] is None for order in (files, files[::-1])}) == 2:
    wrong.append("(a) one order joins, and the other is refused")


def mapped(day, dimensions, name):
    return nc(
        v=("time", [1.0], dict(grid_mapping="crs")),
        time=days(day),
        crs=(dimensions, [0] if dimensions else 0, dict(grid_mapping_name=name)),
    )


out, said = lab.imported(
    mapped(0, "time", "latitude_longitude"), mapped(1, "", "latitude_longitude")
)
if not out and "cannot import" not in said:
    wrong.append(f"(b) {said}")
out, said = lab.appended(
    mapped(0, "time", "latitude_longitude"), mapped(1, "", "polar_stereographic")
)
if out and not said:
    wrong.append("(c) another projection was appended")
verdict(not wrong, "; ".join(wrong) or "each was right")
