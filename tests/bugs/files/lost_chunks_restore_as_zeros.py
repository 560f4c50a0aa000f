"""A Zarr export that has lost chunks is refused, and never restored with zeros."""

import os
import shutil
import zipfile
from pathlib import Path

from _files import Lab
from rig import SCRATCH, undecided, verdict

lab, wrong = Lab(), []
lab.py('tarn.create("rain", (4, 2), "i4", dims=("y", "x"))[...] = 1')
for name in "a.zarr", "b.zarr", "c.zarr":
    lab.ok("export", "rain", name, "--chunks", "y=2", "--zarr-version", "3")
os.remove("a.zarr/rain/c/1/0")
shutil.rmtree("b.zarr/rain/c/1")
os.symlink(SCRATCH / "unmounted/1", "b.zarr/rain/c/1")
with zipfile.ZipFile("rain.zip", "w") as archive:
    for path in filter(Path.is_file, Path("c.zarr/rain").rglob("*")):
        archive.writestr(str(path.relative_to("c.zarr/rain")).replace("/", "\\"), path.read_bytes())
if not lab.imported("c.zarr", var="rain")[0]:
    undecided("the whole store was refused")
for what, file in ("(a)", "a.zarr"), ("(b)", "b.zarr"), ("(c)", "rain.zip"):
    out, said = lab.imported(file, var="rain")
    if out and not said and (out["v"][:] != 1).any():
        wrong.append(f"{what} {out['v'][:, 0].tolist()}")
verdict(
    not wrong,
    f"a column of ones came back as {'; '.join(wrong)}"
    if wrong
    else "each was right, refused or warned of",
)
