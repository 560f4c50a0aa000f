"""A backup that `--verify` calls whole can't fill a new cluster, if its arrays' names and shares take over 32 MiB.

Promise: docs/operate/backups.md, "To restore everything, set up a new cluster of any size, and run `tarn restore DIR`".
docs/operate/users.md allows 256 MiB of names and attributes.
What happens: 1,000 arrays are tagged each day. The backup succeeds and verifies. Every whole restore loads all the data,
and then fails with "a log entry of 36945428 bytes is over the limit of 33554432". Restoring in parts loses the shares.
The names here are long only to save time. By arithmetic, names of 40 bytes reach the limit after about 250 daily tags.
Expected: all the arrays are restored.
How often: always (2 of 2).
Cause (read): RestoreRun::reinstate, in cli/backup/restoring.cpp, sends one edit with every array's two names, owner,
shares and former names, and replication::kMaxEntryBytes refuses it.
"""

# Open bug: expected to fail.

from rig import TARN, Cluster, must, verdict

FLAGS = "--memory", "1G"
MAKE = """
import tarn
for station in range(1000):
    tarn.create(f"obs/{'s' * 990}/{station}", (4,))
for day in range(30):
    tarn.create_tag('obs/', f'day{day}')
"""
old = Cluster(3, *FLAGS)
must("/usr/bin/python3", "-c", MAKE, env=old.env, limit=300)
must(TARN, "backup", "backups", env=old.env)
must(TARN, "backup", "backups", "--verify", env=old.env)
must(TARN, "restore", "backups", "obs/@day7", "--as", "control/", env=old.env)
old.down()
new = Cluster(3, *FLAGS)
restored = new.tarn("restore", "backups", limit=500)
count = int(must("/usr/bin/python3", "-c", "import tarn\nprint(len(tarn.names()))", env=new.env))
verdict(
    count == 31000,
    f"{count} of 31000 arrays came back: {(restored.stdout + restored.stderr)[-200:]}",
)
