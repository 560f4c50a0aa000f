"""One user's deleted arrays can't keep the disks from another, who holds less."""

from _lab import PYTHON, User, said
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "64M")
for name in "ann", "bob":
    must(TARN, "user", "key", name, "--to", SCRATCH / name, env=cluster.env)
ann, bob = User(SCRATCH / "ann"), User(SCRATCH / "bob")
SAVE = """
import numpy as np, tarn
tarn.create({0!r}, {1} << 17, "int64")[...] = np.random.default_rng(1).integers(1, 1 << 63, {1} << 17)
"""
ann.must(PYTHON, "-c", SAVE.format("old", 48))
ann.must(TARN, "rm", "old")
done = bob.python(SAVE.format("new", 24))
verdict(done.returncode == 0, f"Bob's save: {said(done)}")
