"""A program that is given a copy of a cluster's folder never changes the original."""

import atexit

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, run, verdict

original = Cluster(3)
prepare(original, "save('keep', 1)")
original.down()
copy = SCRATCH / "copy"
must("cp", "-a", original.dir, copy)
original.up()

atexit.register(run, TARN, "down", "--dir", copy)
up = run(TARN, "up", "--dir", copy)
if up.returncode:
    verdict(True, f"tarn up refused the copy: {up.stderr}")
did = client(
    original,
    "tarn.remove('keep'); save('new', 1); print('saved')",
    env={"TARN_CLUSTER": str(copy / "cluster.toml")},
)
kept = client(original, "print(check('keep', 1))")
verdict(
    kept == "whole",
    f'tarn up on the copy said "{up.stdout.splitlines()[0]}"; a program on the copy {did}; in the original, "keep" is: {kept}',
)
