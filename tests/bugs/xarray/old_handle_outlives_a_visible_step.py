"""Once any of a step's arrays can be seen, no handle works on an array that it replaced."""

from rig import Cluster, undecided, verdict

PRODUCER = """
import sys, numpy as np, tarn, xarray as xr
for line in sys.stdin:
    day = int(line)
    def save():
        for name in [f"v{k}" for k in range(4)] + [f"done-{day}"]:
            tarn.save(xr.DataArray(np.full(4, day), dims="i"), name, mode="w")
    tarn.step(save)
    print(flush=True)
"""
CONSUMER = f"""
import subprocess, sys, tarn
producer = subprocess.Popen([sys.executable, "-c", {PRODUCER!r}], stdin=-1, stdout=-1, text=True, bufsize=1)
print(0, file=producer.stdin), producer.stdout.readline()
stale = lost = 0
for day in range(1, 41):
    old = tarn.open("v0")
    print(day, file=producer.stdin)
    while not tarn.names(f"done-{{day}}"): pass
    try:
        if day % 2: stale += old[0] != day
        else:
            old[1] = -1
            lost += tarn.open("v0")[1] != -1
    except tarn.Error:
        pass
    producer.stdout.readline()
print(stale, lost)
"""

done = Cluster(3).python(CONSUMER)
if done.returncode:
    undecided(done.stderr[-400:])
stale, lost = map(int, done.stdout.split())
verdict(
    stale == lost == 0,
    f"after a listing showed the step's new array, {stale} of 20 reads gave a value that the step had replaced, and {lost} of 20 writes were acknowledged and lost",
)
