"""While the nodes write an export, its modes let no other account write its chunks."""

# Open bug: expected to fail.

import os
import stat
from pathlib import Path

from _lab import PYTHON, Lab
from rig import SCRATCH, TARN, undecided, verdict

(shared := SCRATCH.resolve() / "shared").mkdir()
shared.chmod(0o755)
lab = Lab(3, "--user-writes", shared)
lab.must(PYTHON, "-c", "import tarn; tarn.create('a', 1 << 22)[:] = 1")


def is_open(file):
    folders = [folder for folder in file.parents if folder.is_relative_to(shared)]
    try:
        return file.stat().st_mode & stat.S_IWOTH and all(
            folder.stat().st_mode & stat.S_IXOTH for folder in folders
        )
    except FileNotFoundError:
        return False


export = lab.start(TARN, "export", "a", shared / "a.zarr", "--on", "nodes")
found = set()
while export.poll() is None:
    files = [Path(folder, name) for folder, _, names in os.walk(shared) for name in names]
    found.update(filter(is_open, files))
if export.returncode:
    undecided(export.stdout.read())
verdict(not found, f"{len(found)} chunks were open to any account that knows their paths")
