"""A background user's deleted arrays give way to a normal user's save, however much she holds."""

import atexit

from _lab import User, said, small_disk
from rig import SCRATCH, TARN, must, run, undecided, verdict

disk = small_disk("size=600M")
atexit.register(run, TARN, "down", "--dir", disk / "cluster")
must(TARN, "up", "--dir", disk / "cluster", "--nodes", 3, "--threads", 1, "--memory", "128M")
operator = User(disk / "cluster")
for name in "ann", "bob":
    operator.must(TARN, "user", "key", name, "--to", SCRATCH / name)
operator.must(TARN, "user", "class", "bob", "background")
ann, bob = User(SCRATCH / "ann"), User(SCRATCH / "bob")
bob.env["TARN_CLASS"] = "background"
SAVE = """import tarn, numpy as np
for k in range({1}): tarn.create(f'{0}{{k}}', (8 << 17,), 'int64')[...] = np.random.randint(-2**63, 2**63 - 1, 8 << 17)
"""
for done in ann.python(SAVE.format("a", 9)), bob.python(
    SAVE.format("b", 7) + "for n in tarn.names(): tarn.remove(n)"
):
    if done.returncode:
        undecided(said(done))
done = ann.python(SAVE.format("c", 4))
kept = len(bob.must(TARN, "ls", "--deleted").splitlines())
verdict(done.returncode == 0, f"Bob keeps {kept} of 7 deleted arrays. Ann: {said(done)}")
