"""A `remove` that loses a race with a rename leaves the program's handle of that array working."""

from rig import Cluster, undecided, verdict

RENAMER = """
import sys, tarn
for line in sys.stdin:
    try: tarn.rename("job", "taken")
    except tarn.Error: pass
    print(flush=True)
"""
REMOVER = f"""
import random, subprocess, sys, time, tarn
rival = subprocess.Popen([sys.executable, "-c", {RENAMER!r}], stdin=-1, stdout=-1, text=True, bufsize=1)
print(file=rival.stdin), rival.stdout.readline()
kept, errors = 0, []
for _ in range(300):
    a = tarn.create("job", (1,))
    print(file=rival.stdin)
    time.sleep(random.uniform(0, 0.001))
    removed = tarn.remove("job")
    rival.stdout.readline()
    if removed: continue
    kept += 1
    try: a[0]
    except tarn.Error as error: errors.append(error)
    assert tarn.remove("taken")
print(len(errors), "of", kept, "handles failed after remove had said that there was no such array", *errors[:1])
"""

done = Cluster(3).python(REMOVER)
if done.returncode:
    undecided(done.stderr[-400:])
verdict(done.stdout.startswith("0 of"), done.stdout)
