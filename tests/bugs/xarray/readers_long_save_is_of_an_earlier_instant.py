"""If a write is confirmed while a save's result is still absent, that result has the write."""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster()
cluster.python("import tarn; tarn.create('tas', 2, dims='x')")
must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
must(TARN, "share", "tas", "ann", env=cluster.env)
WRITER = """
import itertools, time, tarn
a, last = tarn.open("tas"), 0
for k in itertools.count(1):
    a[0] = k
    if k == 1: print(flush=True)
    if tarn.names("ann/"): break
    last = k
    time.sleep(0.05)
print(last, tarn.open("ann/copy")[0])
"""
SAVER = """
import time, tarn
def slowly(chunk):
    time.sleep(7 if chunk.size else 0)
    return chunk
a = tarn.open_dataarray("tas", chunks={})
tarn.save(a.copy(data=a.data.map_blocks(slowly, meta=a.data._meta)), "ann/copy")
"""
writer = cluster.start("/usr/bin/python3", "-c", WRITER)
writer.stdout.readline()
done = cluster.python(SAVER, env={"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")})
if done.returncode:
    undecided(done.stderr[-300:])
last, saved = map(float, writer.stdout.read().split())
verdict(saved >= last, f"write {last} came before the result, which has write {saved}")
