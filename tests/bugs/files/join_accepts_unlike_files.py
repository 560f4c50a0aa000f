"""The import fails if files differ in units, a term of a formula, the grid mapping's parameters,
or in standard_name, `positive` or the flags where both give them (program/files.md).
"""

from _files import Lab, days, nc
from rig import undecided, verdict

lab, wrong = Lab(), []


def day(number, attrs={}, **labels):
    return nc(v=("time z", [[1.0, 2.0]], attrs), time=days(number), **labels)


def check(what, *files, how=lab.imported):
    out, said = how(*files)
    if out and not said:
        wrong.append(what)


flags = [
    day(k, dict(flag_values=[1.0, 2.0], flag_meanings=words) if words else {})
    for k, words in enumerate(["", "land sea", "sea land"])
]
if lab.imported(*flags[1:])[0] or not lab.imported(*flags[:2])[0]:
    undecided("the controls were not refused and joined")
check("opposite flags", *flags)
check("opposite flags, appended", *flags, how=lab.appended)
check(
    "up and down",
    *[
        day(k, z=("z", [5.0, 10.0], dict(positive=way) if way else {}))
        for k, way in enumerate(["", "up", "down"])
    ],
)
for pair in ("mg/kg", "umol/mol"), ("ug g-1", "ppmv"), ("W m-2 sr-1", "W m-2"):
    check(" and ".join(pair), *[day(k, dict(units=units)) for k, units in enumerate(pair)])
for key, more in ("grid_mapping", dict(grid_mapping_name="transverse_mercator")), (
    "coordinates",
    {},
):
    check(
        f"UTM zones in {key}",
        *[
            day(
                k,
                {key: "crs"},
                crs=(
                    "",
                    0,
                    dict(crs_wkt=f'PROJCRS["UTM zone {32 + k}N",ID["EPSG",{32632 + k}]]', **more),
                ),
            )
            for k in (0, 1)
        ],
    )
check(
    "swapped terms",
    *[
        day(
            k,
            z=("z", [1.0, 2], dict(formula_terms=terms)),
            p=("z", [0.1, 0.2], {}),
            q=("z", [0.7, 0.6], {}),
        )
        for k, terms in enumerate(["a: p b: q", "a: q b: p"])
    ],
)
verdict(not wrong, f"silently joined: {'; '.join(wrong) or 'none'}")
