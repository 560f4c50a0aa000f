"""A `tarn user key` that fails to confirm the old key's end can never be repeated: it has filled its own folder.

Promise: CHANGELOG.md, "Lowering a share, or revoking or replacing a key, fails while some group is cut off or down ...
Repeat the command ... until it succeeds". docs/operate/users.md, "Repeat the command to be sure that it has".
What happens: the operator replaces Ann's key while two of six nodes are paused. The command fails, and says to repeat it.
With all nodes back, every repeat fails with "is not an empty folder that you can write. No key was issued", so a
script that follows the changelog never ends, and the operator is never told that the old key has ended.
Expected: the same command succeeds once the cluster is whole.
How often: always.
Cause (read): issue_key in src/cli/user.cpp writes the user's files before confirm_rights, and leaves them when that
fails. check_can_issue then refuses the folder.
"""

# Open bug: expected to fail.

import json
import signal

from _shared_cluster import Shared
from rig import undecided, verdict

cluster = Shared(6)
cluster.user("ann")
if cluster.tarn("user", "key", "ann", "--to", "control").returncode:
    undecided("a key can't be replaced on a whole cluster")
groups = {
    g["id"]: {r["node"] for r in g["replicas"]}
    for g in json.loads(cluster.tarn("status", "--json").stdout)["groups"]
}
paused = next(
    sorted(nodes - groups["catalog"])[:2]
    for nodes in groups.values()
    if len(nodes - groups["catalog"]) >= 2
)
for node in paused:
    cluster.nodes[node].send_signal(signal.SIGSTOP)
first = cluster.tarn("user", "key", "ann", "--to", "for-ann")
for node in paused:
    cluster.nodes[node].send_signal(signal.SIGCONT)
print(first.stdout + first.stderr)
if first.returncode == 0:
    undecided("the command did not fail while a group was down")
cluster.wait()
again = [cluster.tarn("user", "key", "ann", "--to", "for-ann") for _ in range(3)]
verdict(
    any(one.returncode == 0 for one in again),
    f"three repeats exited {[one.returncode for one in again]}: {again[0].stderr or again[0].stdout}",
)
