"""A backup fails if a job replaces an array more often than the backups' disk can take one."""

from _gate import GatedCluster, holding, is_held
from rig import TARN, verdict

JOB = """
import numpy as np, sys, tarn
for cycle, array in enumerate([tarn.create(f"a{k}", (6 << 20,)) for k in range(100)]):
    array[...] = np.random.default_rng(cycle).random(6 << 20)
    if cycle: tarn.remove(f"a{cycle - 1}", now=True)
    print(flush=True)
    input()
"""
cluster = GatedCluster(3, "--threads", 1, "--memory", "64M")
job = cluster.start("/usr/bin/python3", "-c", JOB)
job.stdout.readline()
backup = None
while backup is None or backup.poll() is None:
    # Each pass's first pack waits for a cycle. The pass then ends with another pack and an index.
    with holding("create */backups/data/000001/0/*", first=2 if backup else 0):
        backup = backup or cluster.start(TARN, "backup", "backups")
        if is_held(backup):
            print(file=job.stdin, flush=True)
            job.stdout.readline()
verdict(backup.returncode == 0, "".join(backup.communicate())[-200:])
