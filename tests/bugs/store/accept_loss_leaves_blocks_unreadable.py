"""After `tarn recover --accept-loss` an array has neither its old values nor its new ones, though the survivor had a whole old copy.

Promise: the group "resumes from the one that is left, which may lack the last saved writes" (docs/operate/commands.md).
What happens: node 2 is down while an array is overwritten. It returns, and gets the log. Nodes 0 and 1 then
lose their disks. Node 2 has the log, so it deletes its old blocks, though it has none of the new ones. `tarn recover` says "Every
group serves again", and every read of the array fails for good. The missing blobs also make every later `tarn drain`,
`tarn add --replace` and repair of those groups wait for ever. A node that is set aside, or whose disk is full, lags in the same way.
Expected: the array has its old values or its new ones.
How often: every time.
Cause: Versions::collect (store/blocks/versions.cpp) frees a superseded blob whether or not this replica holds its successor, and a
replica is caught up without its blobs (Raft::end_recovery).
"""

# Open bug: expected to fail.

from _nodes import applied, client, kill, lose_disk, prepare, settle, start, status, until
from rig import Cluster, must, undecided, verdict

cluster = Cluster(3)
prepare(cluster, "save('a', 64)")
settle(cluster)
kill(cluster, 2)
prepare(cluster, "tarn.open('a')[...] = values(64, 2)")
start(cluster, 2)
if not until(
    lambda: all(len(of) == 3 and len(set(of.values())) == 1 for of in applied(cluster).values()),
    30,
    0.05,
):
    undecided("node 2 did not get the log")
lose_disk(cluster, 0, 1)
must("sleep", 5)
start(cluster, 0, 1)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 40, 1
):
    undecided("the cluster did not resume")
found = client(
    cluster,
    """
a, old, new = tarn.open('a'), values(64), values(64, 2)
errors = []
for i in range(0, old.size, old.size // 32):
    try: assert a[i] in (old[i], new[i])
    except (tarn.Error, AssertionError) as error: errors.append(error)
print(f'{len(errors)} fail, as in: {errors[0]}' if errors else 'none fails')
""",
)
verdict(found == "none fails", f"the cluster serves again, and of 32 reads {found}")
