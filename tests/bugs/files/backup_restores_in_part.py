"""Export and import are the manual's way to back up and restore (program/files.md)."""

import numpy as np
from _files import Lab, days, nc
from rig import verdict

lab, wrong = Lab(), []


def check(what, look, file, *options):
    before = lab.py(f'a = tarn.open("v"); print({look})')
    done = lab.tarn("export", "v", file, *options)
    lab.ok("rm", "v")
    if done.returncode or done.stderr:
        return
    lab.ok("import", file, "--var", "v", "--as", "v")
    after = lab.py(f'a = tarn.open("v"); print({look})')
    lab.ok("rm", "v")
    if before != after:
        wrong.append(f"{what} {before} came back as {after}")


field = np.ones((1, 1500, 1500), "f4")
for day in 0, 1:
    file = nc(
        v=("time y x", field, dict(ancillary_variables="error")),
        error=("time y x", field, {}),
        time=days(day),
    )
    lab.ok("import", "--append", file, "--var", "v", "--as", "v")
check("(a)", "sorted(a.coords)", "a.nc")

lab.py('tarn.create("v", (2,), dims=("station",))')
for name in "lat", "lon":
    lab.ok("set", "v", "--coordinate", name, "--along", "station", "--values", "1,2")
lab.tarn("set", "v", "coordinates=lat")
check("(b)", "sorted(a.coords)", "b.nc")

lab.py('tarn.create("v", (1,))[:] = 9.969209968386869e36')
check("(c)", "a[:]", "c.zarr", "--zarr-version", "3")
lab.py('tarn.create("v", (1,), attrs=dict(gaps="NaN", top="Infinity"))')
check("(d)", "sorted(a.attrs.items())", "d.zarr")
verdict(not wrong, "; ".join(wrong) or "each was restored, refused or warned of")
