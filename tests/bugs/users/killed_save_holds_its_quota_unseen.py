"""A killed job's half-made result shows in `tarn user list`, and gives way to the rerun."""

import re
import signal
import time

from rig import SCRATCH, Cluster, undecided, verdict

JOB = """
import sys, tarn

user = sys.argv[1]
if not tarn.names(f"{user}/"):
    tarn.create(f"{user}/tas", (365, 90, 180), "float32", dims=("time", "lat", "lon"))[:, 0, 0] = 1

def night():
    smooth = tarn.open_dataarray(f"{user}/tas").rolling(time=300, min_periods=1).mean()
    print("saving", flush=True)
    tarn.save(smooth, f"{user}/smooth", mode="w")

tarn.step(night, name="night/2027-01-08")
"""
cluster = Cluster()
keys = {user: {"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")} for user in ("ann", "bob")}
for user in keys:
    if (
        cluster.tarn("user", "key", user, "--to", SCRATCH / user).returncode
        or cluster.tarn("user", "quota", user, "100M").returncode
    ):
        undecided("the users could not be made")
control = cluster.run("/usr/bin/python3", "-c", JOB, "bob", env=keys["bob"])
if control.returncode:
    undecided(f"the control failed: {control.stderr[-300:]}")


def unfinished():
    return bool(re.search(r"^ann .* 100.0 MiB +[1-9]", cluster.tarn("user", "list").stdout, re.M))


first = cluster.start("/usr/bin/python3", "-c", JOB, "ann", env=keys["ann"])
first.stdout.readline()
deadline = time.monotonic() + 60
while not unfinished() and time.monotonic() < deadline:
    time.sleep(0.02)
first.send_signal(signal.SIGTERM)
if first.wait() == 0:
    undecided("the job ended before it was killed")
held = unfinished()
again = cluster.run("/usr/bin/python3", "-c", JOB, "ann", env=keys["ann"])
verdict(
    held and again.returncode == 0 and not unfinished(),
    f"the list showed it: {held}. The rerun exited {again.returncode}: {again.stderr[-300:]}",
)
