"""A backup can hold a half-rewritten array without the safety copy that existed for all of that time.

Promise: docs/operate/backups.md, "A backup is the whole cluster at one instant, taken while it serves. It holds every array".
What happens: a job copies `rain` to `rain.old`, rewrites `rain` in two calls, and removes the copy. So at every instant
`rain` is whole or `rain.old` exists. Each backup is stopped twice for a few milliseconds, while the job does half of that.
Some succeed, but hold a half-written `rain` and no `rain.old`, so no whole version can be restored from them.
Expected: each backup has a whole `rain`, or has `rain.old`.
How often: 5 of 5 runs. With a job like it that ran freely, no signals and 1,000 other arrays, it was 1 backup of 186.
Cause (read): cli/backup/instant.cpp, try_instant, lists the catalog before and after the snapshot and compares only the
contents. Edits that cancel out, as a creation and its removal do, pass for no change. Nothing counts the edits.
"""

# Open bug: expected to fail.

import random
import signal
import time

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

JOB = """
import sys, tarn
rain = tarn.create('rain', (2, 64), 'int64')
for day, line in enumerate(sys.stdin):
    said = None
    exec(line)
    print(said, flush=True)
"""
cluster = Cluster(3)
job = cluster.start("/usr/bin/python3", "-c", JOB)


def do(line: str) -> str:
    print(line, file=job.stdin, flush=True)
    return job.stdout.readline().strip() or undecided(f"the job ended: {job.stderr.read()[-300:]}")


def find_torn(name: str, halves: list[str], tries: int) -> str:
    end = time.time() + 70
    for k in range(tries):
        folder = SCRATCH / f"{name}{k}"
        backup = cluster.start(TARN, "backup", folder)
        while backup.poll() is None and not (folder / "data/000001").exists():
            time.sleep(0.00005)
        for half in halves:
            time.sleep(random.random() * random.choice([0.0003, 0.001, 0.003]))
            backup.send_signal(signal.SIGSTOP)
            do(half)
            backup.send_signal(signal.SIGCONT)
        if (said := backup.communicate()) and backup.returncode:
            undecided(f"a backup failed: {said}")
        if "rain.old" not in must(TARN, "backup", folder, "--list", "--backup", 1, env=cluster.env):
            must(TARN, "restore", folder, "rain", "--as", "back", env=cluster.env)
            rows = do("said = set(tarn.open('back')[:, 0].tolist()); tarn.remove('back', now=True)")
            if "," in rows:
                return f"backup {k + 1} has rows of the days {rows}, and no rain.old"
        if time.time() > end:
            break
    return ""


BEGIN = "tarn.copy('rain', 'rain.old'); rain[0] = day"
END = "rain[1] = rain[0]; tarn.remove('rain.old', now=True)"
do("rain[...] = 0")
if torn := find_torn("control", ["rain[...] = day"] * 2, 40):
    undecided(f"in the control, {torn}")
torn = find_torn("backup", [BEGIN, END], 1000)
verdict(not torn, torn or "every backup had a whole rain, or rain.old")
