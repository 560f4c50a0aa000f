"""Other programs' writes don't wait for seconds when 40,000 deleted arrays expire."""

# Open bug: expected to fail.
import os
import re
import time

from _many_deleted import make_and_remove, start_writer, worst_wait
from rig import Cluster, undecided, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "1G")
cluster.down()
file = cluster.dir / "cluster.toml"
file.write_text(re.sub(r"keep_deleted_s = \d+", "keep_deleted_s = 20", file.read_text()))
cluster.up()
make_and_remove(cluster, 4 if "CONTROL" in os.environ else 40)
writer = start_writer(cluster)
end = time.monotonic() + 240
while (listed := cluster.tarn("ls", "--deleted")).returncode or "old/" in listed.stdout:
    if time.monotonic() > end:
        undecided("the arrays did not expire")
    time.sleep(10)
time.sleep(3)
worst, errors = worst_wait(writer)
verdict(
    worst < 4 and not errors,
    f"while the arrays expired, a write waited {worst:.1f} s, and {errors} failed",
)
