"""A Zarr export that has lost chunks is restored with zeros in their place, without a word.

Promise: export and import are the manual's way to back up, and a truncated file is refused. The manual excuses an absent chunk, as other
writers omit some (program/files.md), but Tarn's own exports have every one.
Happens: (a) a copy of a backup was cut short, and lacks a chunk. (b) A folder of chunks is a link to a disk that isn't mounted; a single
chunk's broken link is an error. (c) An array was zipped on Windows, with backslashes in its entries' names. Each imports with exit status 0,
and integers read 0.
Expected: the values, a refusal or a warning. An export could note that it is complete, as it notes its layout.
How often: always.
Cause: files/zarr/array.cpp: chunk_file(); zarr/store.cpp: FolderStore::contains() and ZipStore's names.
"""

# Open bug: expected to fail.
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
