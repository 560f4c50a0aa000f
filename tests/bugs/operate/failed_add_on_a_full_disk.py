"""A `tarn add` that fails on a full disk doesn't keep programs from starting their own cluster, to read and remove arrays."""

import atexit
import os

from _lab import said, small_disk
from rig import BIN, TARN, must, run, undecided, verdict

disk = small_disk("size=200M,nr_inodes=500")
os.chdir(disk)
os.environ.pop("TARN_CLUSTER", None)
env = {"PYTHONPATH": f"{BIN}/../lib/python:{BIN}/../python"}
atexit.register(run, TARN, "down", "--dir", disk / "tarn-data")
must(TARN, "up", "--dir", "tarn-data", "--nodes", 3, "--threads", 1, "--memory", "256M")
must("/usr/bin/python3", "-c", "import tarn; tarn.create('a', (9,), 'int64')[...] = 7", env=env)
# It lacks inodes, as the nodes would give some bytes back.
run("bash", "-c", "for k in {1..500}; do : > filler-$k; done")
if "No space" not in (added := said(run(TARN, "add"))):
    undecided(added)
read = run(
    "/usr/bin/python3", "-c", "import tarn; print(tarn.open('a')[0]); tarn.remove('a')", env=env
)
verdict(read.returncode == 0, f"a program gave: {read.stdout} {read.stderr[:150]} ... {said(read)}")
