"""Deleting a file beside the cluster's folder frees no space while a program has workers.

Promise: a full disk takes writes again once space has been freed.
Cause: Landlock has no exceptions, so each file beside a hidden folder gets a rule, which holds its inode for the worker's life.
"""

import shutil
import tempfile
import time

import rig
from _lab import said, small_disk
from rig import must, undecided, verdict

disk = small_disk("size=400M")
tempfile.tempdir, rig.SCRATCH = None, disk
big = disk / "era5.nc"
must("fallocate", "-l", "300M", big)
cluster = rig.Cluster(3)
HEAD = "import tarn, numpy as np\n"
cluster.python(HEAD + "tarn.create('small', (1000,), 'int64')[...] = np.arange(1000)")
use = "tarn.open('small').sum()"
notebook = cluster.start("/usr/bin/python3", "-c", f"{HEAD}{use}\nprint(flush=True)\ninput()")
notebook.stdout.readline()
cluster.python(HEAD + "tarn.create('a', (4 << 20,), 'int64')")
WRITE = HEAD + "tarn.open('a')[...] = np.random.default_rng(1).integers(0, 1 << 62, 4 << 20)"
if "full" not in said(cluster.python(WRITE), 999):
    undecided("the disk was not full")
big.unlink()
time.sleep(10)
free = shutil.disk_usage(disk).free >> 20
again = cluster.python(WRITE)
notebook.kill()
time.sleep(6)
verdict(
    again.returncode == 0,
    f"10 s after 300 MiB were deleted, {free} MiB are free "
    f"({shutil.disk_usage(disk).free >> 20} once the idle program has ended), and a write of 32 MiB gives: {said(again, 150)}",
)
