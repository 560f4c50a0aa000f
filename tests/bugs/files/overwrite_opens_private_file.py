"""`tarn export --overwrite` makes a private file readable by all, and through a symbolic link it leaves the real file stale.

Promise: `--overwrite` "replaces the file" (program/files.md). An array is private to its owner (operate/users.md).
Happens: a backup of mode 600, or a store of mode 700, comes back as 644 or 755 after the next night's export. If the name is a
link to a file on a backed-up disk, the link is replaced, and that file keeps the old values.
Expected: the mode is kept, as `cp` and `>` keep it. A link is followed, or is refused.
How often: always.
Cause: files/drafts.cpp: Draft takes nothing from what it replaces, and doesn't resolve the destination.
"""

# Open bug: expected to fail.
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
