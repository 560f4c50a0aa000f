"""An import mixes two versions of a virtual dataset's source, or of a file whose writer keeps its modification time.

Promise: docs/reference/files.md, "An import also fails if its file changes while it is read."
What happens: while an import runs, every value is changed from 1 to 2. If the values are in the source of an HDF5 virtual
dataset, or the writer puts the file's time back as `touch -r` does, the import exits 0 with some ones and some twos.
Expected: an error and no array, or values of one version.
How often: always (3 of 3 runs). The pause only fixes the moment.
Cause (read): `stamp_of` in src/files/source.cpp looks only at the named file, and leaves out `st_ctim`.
"""

# Open bug: expected to fail.

import json
import os
import signal
import time
from pathlib import Path

import h5py
from rig import SCRATCH, TARN, Cluster, undecided, verdict

SHAPE = 100, 1024, 512
DATA, VIRTUAL = SCRATCH / "year.nc", SCRATCH / "all.nc"
with h5py.File(DATA, "w") as file:
    file.create_dataset("tas", SHAPE, "f8")[...] = 1
layout = h5py.VirtualLayout(SHAPE, "f8")
layout[...] = h5py.VirtualSource(str(DATA), "tas", SHAPE)
with h5py.File(VIRTUAL, "w", libver="v110") as file:
    file.create_virtual_dataset("tas", layout)
cluster = Cluster(3)


def fill(value: float, keeps_time: bool = False) -> None:
    before = DATA.stat()
    with h5py.File(DATA, "r+", locking=False) as file:
        file["tas"][...] = value
    if keeps_time:
        os.utime(DATA, ns=(before.st_atime_ns, before.st_mtime_ns))


def attempt(name: str, path: Path, keeps_time: bool = False) -> str:
    fill(1)
    child = cluster.start(TARN, "import", path, "--var", "tas", "--as", name, "--on", "here")
    end = time.monotonic() + 60
    while int(Path(f"/proc/{child.pid}/io").read_text().split()[1]) < 32 << 20:
        if child.poll() is not None and "virtual" in child.communicate()[1]:
            return "refused"
        if child.poll() is not None or time.monotonic() > end:
            undecided("the import was not seen to read")
    child.send_signal(signal.SIGSTOP)
    fill(2, keeps_time)
    child.send_signal(signal.SIGCONT)
    child.communicate(timeout=100)
    stats = cluster.tarn("stats", name, "--json")
    if child.returncode and stats.returncode:
        return "refused"
    mean = json.loads(stats.stdout)["mean"]
    return "whole" if mean in (1, 2) else f"a mean of {mean:.2f}"


if (control := attempt("control", DATA)) not in ("refused", "whole"):
    undecided(f"the control gave {control}")
seen = {"virtual": attempt("mapped", VIRTUAL), "time kept": attempt("kept", DATA, keeps_time=True)}
verdict(
    set(seen.values()) <= {"refused", "whole"},
    f"ones became twos during the import: {seen} (control: {control})",
)
