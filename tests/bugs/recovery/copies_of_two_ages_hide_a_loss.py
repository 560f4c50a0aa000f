"""After folders of two ages are adopted, some arrays are back at old values, and are not among those in doubt.

Promise: docs/operate/failures.md, `tarn recover` "names the arrays that may lack writes". docs/guarantees.md, promise 2.
docs/operate/restoring.md excuses it: "a group whose copies are all old shows no sign of it".
What happens: of nine nodes' folders, three come from Monday's copy and the rest, with the catalog, from Tuesday's. `tarn up` itself
names the three nodes as older, and asks for --accept-loss. But arrays whose groups lie wholly on those nodes are not named
or marked, and give any reader Monday's values with no error.
Expected: every array has Tuesday's value or is in doubt, or the folders are refused.
How often: 3 of 3 runs.
Cause (read): `Directory::note_loss` in store/catalog/doubts.cpp marks only the arrays of groups that waited. A group whose replicas
are all on nodes that cli/survey.cpp has just called older looks idle (journal/bugs/backups-of-two-ages.md).
"""

# Open bug: expected to fail.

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
