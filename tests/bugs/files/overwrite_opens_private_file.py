"""Promised: `--overwrite` "replaces the file" (program/files.md). An array is private to its owner
(operate/users.md).
"""

import os

from _files import Lab, read
from rig import verdict

os.umask(0o022)
lab, wrong = Lab(), []
lab.py('tarn.create("v", (2,))[:] = 1')
for name, mode in ("private.nc", 0o600), ("private.zarr", 0o700):
    lab.ok("export", "v", name)
    os.chmod(name, mode)
    lab.tarn("export", "v", name, "--overwrite")
    if (now := os.stat(name).st_mode & 0o777) != mode:
        wrong.append(f"{name} went from {mode:o} to {now:o}")
lab.ok("export", "v", "archive.nc")
os.symlink("archive.nc", "link.nc")
lab.py('tarn.open("v")[:] = 2')
if (
    lab.tarn("export", "v", "link.nc", "--overwrite").returncode == 0
    and read("archive.nc")["v"][0] != 2
):
    wrong.append("an export through a link left its target stale")
verdict(not wrong, "; ".join(wrong) or "modes were kept, and the link was followed or refused")
