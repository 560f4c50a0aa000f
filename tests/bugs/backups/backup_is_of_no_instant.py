"""A backup never holds a half-written array without the copy that existed for all of that time."""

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
