"""A Python task's shared mappings and nameless files count toward its worker's limits."""

from rig import SCRATCH, TARN, Cluster, must, verdict

JOB = """
import mmap, tempfile, time, tarn
def task(block):
    held = %s
    for _ in range(%d): held.write(b"x" * 2**20)
    time.sleep(150)
    return block
if not tarn.names(): tarn.create("a", (4,))
values = tarn.open_dataarray("a", chunks=-1).data
values.map_blocks(task, meta=values._meta).compute()
"""
cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "100M")
must(TARN, "user", "key", "bob", "--to", "bob", env=cluster.env)
bob = {"TARN_CLUSTER": f"{SCRATCH}/bob/cluster.toml"}
for held, mib, limit in ("mmap.mmap(-1, 2**30)", 600, "--memory"), (
    "tempfile.TemporaryFile()",
    200,
    "--disk",
):
    done = cluster.python(JOB % (held, mib), env=bob, limit=190)
    if f"the node's {limit}" not in done.stderr:
        verdict(False, f"a task held {mib} MiB in {held}: {done.stderr[-300:]}")
verdict(True, "its worker was killed at each limit")
