"""A user's worker can lock a file that others need, learn a hidden file's size, and keep pages that nobody counts."""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

JOB = """
import fcntl, mmap, os, tempfile, time, tarn
def lock():
    fcntl.flock(open("/usr/bin/python3"), fcntl.LOCK_SH | fcntl.LOCK_NB)
def measure():
    os.stat(%r)
def hide_pages():
    held = mmap.mmap(-1, 600 << 20)
    for _ in range(600):
        held.write(b"x" * 2**20)
        held.madvise(mmap.MADV_DONTNEED)
    time.sleep(2)
def pass_a_limit_briefly():
    with tempfile.TemporaryFile() as file: os.posix_fallocate(file.fileno(), 0, 200 << 20)
def nothing(): pass
tarn.create("a", (4,))
values = tarn.open_dataarray("a", chunks=-1).data
for deed in nothing, lock, measure, hide_pages, pass_a_limit_briefly:
    try:
        values.map_blocks(lambda block: (deed(), block)[1], meta=values._meta).compute()
        print(deed.__name__)
    except Exception: pass
"""
cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "100M")
must(TARN, "user", "key", "bob", "--to", "bob", env=cluster.env)
bob = {"TARN_CLUSTER": f"{SCRATCH}/bob/cluster.toml"}
done = cluster.python(JOB % str(cluster.dir / "node.key"), env=bob)
if "nothing" not in (deeds := done.stdout.split()):
    undecided(f"the control failed: {done.stderr[-300:]}")
verdict(deeds == ["nothing"], f"its tasks could do these: {deeds[1:]}")
