"""`tarn cp` or `tarn tag` of thousands of arrays ends, though one of them is written as it begins."""

# Open bug: expected to fail.
import time

from rig import Cluster, undecided, verdict

cluster = Cluster()
made = cluster.python(
    """
import tarn
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda k: tarn.create(f"obs/0/{k}", 100, "int64"), range(1000)))
for part in range(1, 16):
    tarn.copy("obs/0/", f"obs/{part}/")
"""
)
if made.returncode:
    undecided(f"the set-up failed: {made.stderr[-200:]}")
began = time.monotonic()
if (calm := cluster.tarn("cp", "obs/", "calm/", limit=60)).returncode:
    undecided(f"the copy with no writer failed: {calm.stderr}")
alone = time.monotonic() - began

WRITER = """
import random, time, tarn
count, end = tarn.open("obs/0/7"), time.time() + 4
print(flush=True)
while time.time() < end:
    count.fetch_add(0, 1)
    time.sleep(random.uniform(0.02, 0.2))
"""
# A first try may happen to fall between two writes.
times = []
for attempt in range(8):
    writer = cluster.start("/usr/bin/python3", "-c", WRITER)
    writer.stdout.readline()
    began = time.monotonic()
    done = cluster.tarn("cp", "obs/", f"copy-{attempt}/", limit=70)
    times.append(round(time.monotonic() - began, 1))
    if writer.wait(30):
        undecided(f"the writer failed: {writer.stderr.read()[-200:]}")
    if done.returncode:
        verdict(
            False,
            f"16,000 arrays were copied in {alone:.1f} s alone. Beside 4 s of writes to one: {done.stderr} {times}",
        )
verdict(True, f"16,000 arrays were copied in {times} s beside a writer")
