"""A label that is a scalar in one file and lies along time in another makes a join fail in one order, throw a foreign exception, or skip a check.

Promise: files are joined "whatever their order on the command line", different grid mappings are refused, and the functions throw tarn::Error
(program/files.md, program/errors.md).
Happens: (a) `expver` lies along time in a file of several steps, and is a scalar in a file of one. One order joins, and the other is refused.
(b) The grid mapping lies along time in one file, as xarray's concat leaves it. The join throws std::out_of_range, "map::at", which ends a C++
program that catches tarn::Error. (c) A polar map is appended to such an array of latitudes and longitudes, and takes its mapping.
Expected: (a) one outcome; (b) a join or a tarn::Error; (c) a refusal.
How often: always.
Cause: files/agreement.cpp: Agreement::check() skips a label that is the other file's mapping, and check_label() asks only whether the first is a scalar.
"""

# Open bug: expected to fail.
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
