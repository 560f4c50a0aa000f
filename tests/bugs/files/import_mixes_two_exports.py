"""An import of a Zarr store that an export replaces meanwhile gives a mixture of the two, and exits 0.

Promise: an export is one snapshot, whose "file appears whole or not at all", and an import is all or nothing (program/files.md).
Happens: chunks are opened by path, one at a time, so those after the swap come from the new store.
Expected: the old values, the new ones, or the error "it changed while it was being read".
How often: always when the swap falls within an import's last tiles, which for an array of up to about 128 MiB are all of them. The
case pauses the import there. With nothing paused, 2 of 60 small imports were mixed while exports ran in a loop.
Cause: files/source.cpp: Source::read() checks for a change before it reads a tile, and nothing checks afterwards.
"""

# Open bug: expected to fail.
import ctypes
import os
import select
import signal

from _files import Lab
from rig import TARN, undecided, verdict

lab = Lab()
lab.py('tarn.create("v", (3000, 8), "i4", dims=("time", "x"))[...] = 1')
export = "export", "v", "backup.zarr", "--chunks", "time=1", "--overwrite"
lab.ok(*export)
lab.py('tarn.open("v")[...] = 2')

libc, IN_OPEN = ctypes.CDLL(None), 0x20
events = libc.inotify_init()
if libc.inotify_add_watch(events, b"backup.zarr/v/5.0", IN_OPEN) < 0:
    undecided("the chunk can't be watched")
restore = lab.start(TARN, "import", "backup.zarr", "--var", "v", "--as", "restored")
if not select.select([events], [], [], 30)[0]:
    undecided("the import read no chunk")
os.kill(restore.pid, signal.SIGSTOP)
replaced = lab.tarn(*export, limit=8)
os.kill(restore.pid, signal.SIGCONT)
if restore.wait(60):
    verdict(True, f"the import failed: {restore.stderr.read()}")
counts = lab.py('print(dict(zip(*np.unique(tarn.open("restored")[:, 0], return_counts=True))))')
verdict(
    "," not in counts, f"the import exited 0, and its rows hold these values so often: {counts}"
)
