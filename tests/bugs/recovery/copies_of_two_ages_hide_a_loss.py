"""After folders of two ages are adopted, every array has its later value or is in doubt."""

import json
import shutil
import time

from rig import SCRATCH, TARN, Cluster, must, run, undecided, verdict

cluster = Cluster(9)
READ = """
import collections, tarn
seen = collections.Counter()
for k in range(40):
    try:
        seen[["zero", "Monday", "Tuesday"][int(tarn.open(f"a{k}")[0])]] += 1
    except tarn.Error:
        seen["refused"] += 1
print(dict(seen))
"""
for day, write in ("monday", "tarn.create(f'a{k}', 1)[0] = 1"), (
    "tuesday",
    "tarn.open(f'a{k}')[0] = 2",
):
    cluster.up()
    must("/usr/bin/python3", "-c", f"import tarn\nfor k in range(40): {write}", env=cluster.env)
    time.sleep(1)
    groups = [
        group
        for group in json.loads(cluster.tarn("status", "--json").stdout)["groups"]
        if group["id"] != "catalog"
    ]
    cluster.down()
    must("cp", "-a", cluster.dir, SCRATCH / day)


def restored(old: list[int]) -> str:
    shutil.rmtree(cluster.dir)
    must("cp", "-a", SCRATCH / "tuesday", cluster.dir)
    for node in old:
        shutil.rmtree(cluster.dir / f"node-{node}")
        must("cp", "-a", SCRATCH / "monday" / f"node-{node}", cluster.dir)
    up = run(TARN, "up", "--dir", cluster.dir)
    print(up.stdout, up.stderr)
    if up.returncode:
        recover = cluster.tarn("recover", "--yes", "--accept-loss")
        print(recover.stdout, recover.stderr)
        run(TARN, "up", "--dir", cluster.dir)
    seen = cluster.python(READ, env={"TARN_WAIT": "1"}).stdout
    cluster.down()
    return f"`tarn up` exited {up.returncode}, and the arrays read {seen}"


if "{'Tuesday': 40}" not in (control := restored([])):
    undecided(f"the control failed: {control}")
busiest = max(groups, key=lambda group: group["replicas"][0]["applied"])
seen = restored([replica["node"] for replica in busiest["replicas"]])
verdict("Monday" not in seen and "zero" not in seen, seen)
